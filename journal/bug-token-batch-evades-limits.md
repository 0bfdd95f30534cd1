# Token instructions that limits did not see

**Found by** an independent tester (a model). With `ff` among the permitted handovers, a `Batch` moved 1,000,000 units under a limit of 1,000.

**Cause.** The rules knew the instructions that keep control, and counted the amounts of a few. Whatever else an operator permitted was counted as zero.

**Fix.** A batch is replaced by its entries before any rule runs. The table of amounts now has every instruction of spl-token-2022-interface 3.1.1, and its default is "unknown amount" instead of zero.
An unknown amount is rejected wherever a limit could cover it.

**The hard case** is `CloseAccount` to a stranger, which operators could permit. It pays the account's whole balance if that is wrapped SOL, and only the ledger knows which.
Counting the rent alone would leave the hole. It now needs a `max_transfer_lamports` that is no limit. Closing to an own key and transferring from there has the same effect, and is counted.

`SetAuthority` and `Assign` stay uncounted once permitted. They move no amount, and naming them is the operator's decision to hand an account over.

## The rent

It was a constant, and feature gates lower it up to tenfold. A build takes the Rent sysvar of its pinned block, so that all executors compute one charge. Validation has no pin yet and takes the newest.
If the rent changes across a block that a poll has missed, the window of states starts anew.

## Memos

A lower bound from a table of 22 Unicode ranges let some memos land and fail. The upper estimate that sets the default limit now decides, so an accepted memo succeeds.
It rejects memos of 78 to 126 Chinese characters that would have succeeded; `compute_unit_limit` sends them anyway.
The other instructions' defaults reduce what is left, but never below 200,000: eight token transfers have defaults above 1,400,000, and a short memo beside them must pass.
The longest accepted memo of one character from every 16 code points below U+20000, about 8,300 in all, succeeded on agave 4.2.2. That took up to 137 s, so the test keeps a sample.
