# The guide's crash recovery called a landed price ladder refused

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as `not_started` from `settle("liquidate/7oS2/17")` after that ladder had landed. The guide then says to use the next id.
- **Cause.** The guide said to settle the id that was submitted, but a ladder uses only `ID/0`, `ID/1` and so on.
- **Fix.** The defect was in the manual, and both pages now give the procedure. `settle(ID)` cannot follow `ID/0` by itself: bots also choose such ids for independent
  intents, so it would report another intent's landing.
- **Test.** `sdk/python/tests/test_ladder_recovery.py` runs the page's sample.
