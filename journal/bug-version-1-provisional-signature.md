# A version 1 transaction had a wrong provisional signature

**Found by** an independent tester (a model): 284 of 5,773 provisional results, all of version 1, differed from the signature that landed, and different ids had the same one. Final answers were right. No release has the bug.

**Cause.** The driver read bytes 1 to 64 of the built transaction. The earlier formats have their first signature there, and version 1 has its header, with the signatures at the end.
The digest had had the same mistake, and its fix did not look for the other readers of that offset.

**Fix** (59a55c45). `find_signature_range` locates the signatures for every reader of built bytes.

**Tests.** `tests/solana/test_landings.py` compares the provisional signature of version 1 with the landing, and `version_1.rs` checks the range.
