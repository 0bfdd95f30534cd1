# A shared fallback's wrong heights refused landed intents

**Found by** reading, and then shown on a validator. Five executors started while their own nodes were down, and the fallback's
`lastValidBlockHeight` was 150 too low. After the own nodes had returned, 9 of 9 landed intents were refused as `ledger_timeout`.

With a height that was 1,000,000 too high, one executor that started without its node answered only 503. Its incarnation kept that slot, so a later cold
start of three did not end. An independent tester (a model) kept all five from starting with one wrong `getEpochInfo` (`fallback_height_blocks_start`), and stopped
their sends with a wrong processed slot (`fallback_slot_stops_sending`). Their own nodes were correct.

**Cause.** The first height came from whichever node answered, and every later height and expiry was counted from it. The scanner's comparison covered
only the last 159 blocks, so it followed each block once that was older. The start and the choice of leaders took the maximum over all nodes.

**Fix.** A bank from a shared node gets its height from a blockhash whose height is known: from the previous bank, two replies of own nodes, or
a quorum of peers. As in a gap fill, a fallback replaces one peer if it is the own node of none of the others. The finalized block gets its height
from its hash. The start counts Solana slots, and ignores a node that is further ahead than a healthy own node can trail. The leaders follow an own node's processed
slot, and none that is over 128 slots ahead of the confirmed chain.

**Cost.** The catch-up stream has two more frames. An executor without an own node needs the peers that its recovery needs anyway.

**fallback_position_freezes_polls.** Another tester (a model) let the fallback report distant slots for 5 s. One became the polls' `minContextSlot`, which no node reached again. After 2 s without a new bank, a
poll now takes any bank whose blockhashes continue the chain (`polls_go_on_after_a_reply_with_a_distant_slot`).

**Slots and heights that are both too high** made the own nodes seem to trail, so the fallback took the polls and misdirected the sends. The hashes of a probe's blocks show their
true heights. A shared node that gives others now ranks last, and makes no node trail (the third fault of `fallback_that_is_slow_or_has_a_wrong_height_takes_no_poll`).

**Not fixed.** No hash covers a slot. A fallback whose slots alone are wrong misdirects the sends while the own nodes are down, and for the 10 s of their demotion. An incarnation that an earlier version has already stored with a wrong slot stays.

**Tests.** The tests of `fallbacks.rs` from `wrong_heights_of_a_shared_fallback_are_never_published_before_the_own_node_answers` on, and
`test_executor_starts_without_its_own_node`.
