# A liquidation that the token may never run used up its id

An independent tester (a model) suspected it. If `allowed_programs` lacked the lending program, a liquidation was refused only when it
was built, which used up the id for every other bot too. A liquidation always calls that program, and a rebalance the exchange, so the
gateway now answers 403. What a custom strategy calls is still known only from its build.
Test: `allowed_programs_apply_to_bots_and_strategies`.
