# The intent address

**Problem.** Release 0.1.0 put two compute-budget instructions before a bot's list and a memo with the intent key after
it. The simulated ledger executes nothing, so it hid three failures that a real runtime shows: a program that wants its
own instruction last, a precompile or flash loan that holds absolute indexes, and a compute limit that the memo's 12,775
units exhaust. Each was answered `submitted`.

**Choice.** The key is an account that no instruction refers to. It costs no compute units, saves 35 bytes, and no
program can see it. A list whose indexes a program can observe gets no compute budget either. `tests/litesvm` executes
such lists, and shows that they fail when shifted by one.

**Small limits.** A transfer simulates at 150 units, so a bot asks for 165, and the two added instructions alone take
300. Writing the limit as given fails on the ledger. Always adding 300 changes the fee that a bot computed from its own
limit. Rejecting small limits cannot know what a program costs. So only limits below 3,300 are raised, since above that
a margin of 10% covers the addition.

**Old transactions.** The ledger's arrival log already stored the key, so landings from before the upgrade need no
migration. Bytes of an old executor can still reach an upgraded ledger if the operator upgrades it first, and a landing
without a key would be answered `refused`. The parser therefore reads a memo if there is no intent address and the
instructions have exactly the old layout. Every new transaction has the address, so a bot's memo is never read.

**Benchmark sizes.** A liquidation shrank to 1,094 bytes, below the benchmark's 1,100. Its refresh now names the Clock
sysvar, which makes it 1,127.

**A test that could not fail.** Golden vectors with 900-byte memos were to check the default limit, but LiteSVM's Memo
program takes 1,400 units for them, where a validator's takes over 200,000 for 600 bytes. They were removed. The default
of 1,000 units per byte is about 2.5 times the validator's rate for 32 bytes, and has not been run on one.

**Values of a refusal.** The first draft put them into every answer. Only executors that built the request have them,
and only until a restart, so two final answers for one id would have differed. They are in `explain` instead, and in the
answer to a dry run, which has no id to explain.
