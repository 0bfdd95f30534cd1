# A lagging redundant bot starved the healthy one

**Found by** an independent tester (a model). A bot with a lagging node used up one id per slot, and a healthy bot that started later never caught up.

**Cause.** The example waited for a new slot after each stored refusal.

**Fix.** After an answer, it reads the following ids until one is unused. If another bot had used any, it fires that one at once. A second
tester (a model) showed that a bot which waited for the next slot still lost up to 18 attempts.

**Test.** `test_bot_passes_all_used_ids_within_one_slot`.
