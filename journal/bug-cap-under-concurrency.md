# Up to 5/3 of a cap lands under faults or concurrency (open)

**Found by** the design itself ([spending-limits.md](spending-limits.md)). Each executor votes for at most one cap, and a landing needs three of five votes.

**Tried.** Notices and reports ([bug-cap-exceeded-without-fault.md](bug-cap-exceeded-without-fault.md)) end the cases of a backlog and of a healed fault. What remains are
intents that pass different quorums before those hear of each other.

**Why it stays.** Take a cap of 3, and five intents of 1, each voted by another three consecutive executors of a ring, whose other messages are late. Each executor sees three
intents. It cannot tell this run from one in which the other two do not exist, and there its vote is needed for the third to land. So a protocol that votes in one step
either exceeds the cap or refuses intents that fit it. Ordering all reservations takes another round between regions, which does not fit 150 ms. An operator who needs a hard
limit can configure 3/5 of it.

**Test.** `known_issue_changing_quorums_exceed_a_cap`.
