# After an upgrade the simulated ledger returned none of its earlier transactions

An independent tester (a model) found `ledger_bodies_lost_in_upgrade`: `getBlock` called the blocks of fdfd5ff and b289f67 cleaned up.

**Cause.** The arrival log stores each transaction's digest, and 2571404 changed that function, so every earlier body looked damaged.

**Fix.** The reader and `quorate check` accept either digest. Comparing only the signature would have passed a damaged body. The executors' logs store no digest.

**Test.** The three upgrade tests in `crates/quorate/tests/dev.rs` read every answered transaction. The fixture of 2571404 is new.
