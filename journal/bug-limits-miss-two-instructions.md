# The limits missed two instructions

**Found by** an independent tester (a model), by reading. Both were then checked against the programs' sources in the `solana-program` repositories.

**An unknown instruction of the Associated Token Account program** counted as the creation of an ordinary account. That program's next version has `CreateWithArgs`, whose caller chooses the size of a Token-2022 account.
With 10,240 bytes the fee payer pays 0.072 SOL of rent to a stranger's account, and the limits counted 0.002. Anything but `Create`, `CreateIdempotent` and `RecoverNested` is now rejected wherever a limit could cover it,
as for the Token programs. So are trailing bytes, which the present program rejects too. The test is `unknown_instruction_of_the_associated_token_account_program_passes_no_limit`.
An older test padded every instruction with zeros, and now leaves this program's as they are.

**`UnwrapLamports` without an amount, to an own key,** counted nothing against wrapped SOL, although the manual says that every unwrap counts. It unwraps the whole balance, so it is now rejected under a limit on that mint.
No lamport left the cluster's keys. `unstated_lamports_go_to_a_stranger_only_without_a_limit` had demanded the old result. `CloseAccount` to an own key stays permitted, as the manual says.

**Transfer hooks are no bug.** Token-2022 calls a mint's hook, which `allowed_programs` does not see. Since version 10.0.0 it uses spl-tlv-account-resolution 0.11.1, which clears the signer flag of every account that the hook gets.
Version 9 passed on the signers among the extra accounts. Rejecting own keys there would also reject the signers of a multisig, so the manual names the version instead.

**Cost.** Both instructions now get a 403 under those limits.
