# The time of CI

## Problem

`.ci/run` took 32 to 40 minutes on 32 cores, of which most were idle. Each suite and each test binary ran in turn, three static
mutexes allowed one cluster at a time, the packages were installed twice, and every run compiled four workspaces from nothing.
`scripts/check-mutations` rebuilt an optimized simulator for one patch after another, so nobody ran it.

## Options

| Option | Verdict |
| --- | --- |
| One nextest run for all Rust tests, and the other suites beside it with a fixed share of the cores | The share cannot grow when the other suites end, so the cluster tests would be the tail. Rejected on paper. |
| A semaphore in files that every harness takes | It needs code in Rust, Python and TypeScript, and a waiting test counts against its timeout. Rejected on paper. |
| pytest-xdist for the validators | Its workers share a network namespace, and validators choose their ports from one range. Rejected on paper. |
| **One queue of jobs of four cores each, with the long suites cut into shards** | Chosen. `scripts/job_runner.py` knows nothing about tests. nextest and pytest-split cut the shards. |

Plain `cargo test` has no such queue, so `ClusterPermit` gives it the same limit in one process.

## Measured

One run with a cold cache, apart from the validator, while other jobs kept the load average between 40 and 190:

| Step | Seconds |
| --- | --- |
| The build of the main workspace, with the two others beside it | 323 |
| All suites, eight jobs at a time | 337 |
| Of those: the 16 shards of `cluster` | 34 to 96 each |
| The 4 shards of `solana` | 63, 128, 156 and 286 |
| The 2 shards of `simulator` | 116 and 236 |

With a warm cache, a fresh clone, the new design's tests and a load average of 30 to 110, `.ci/run` took 669 s: 77 s to build, 107 s for the
linters beside it, and 590 s for the suites. That run failed in six jobs. Three of its Python tests waited for their timeouts, and the other jobs had ended after 556 s.
No run was made on an idle machine or on two cores.

## What failed

- **Every suite in a network namespace.** The Python and TypeScript suites install their own package into a clean environment, which
  needs the registry. They run outside; the port allocator already keeps clusters apart.
- **The linters at `nice -n 19`.** On a loaded machine they got almost no CPU. They also took the lock of the package installation
  first, so the tests waited 336 s for a step of 60 s. The installation now runs at the normal priority.
- **The simulator's tests with the default thread pool.** Each of them started 32 threads beside the clusters. The runner now limits the pool.

- **All jobs in one session.** With `sched_autogroup_enabled`, Linux divides the CPUs among sessions and applies `nice` only within one. Beside other
  users' compilers, eight clusters shared one session's part, the load average reached 420, and the Solana tests got only 503. Each job now has its own session.
- **A test that counted the kernel's buffers.** The gateway's test of buffered input took the bytes that a client had sent for those that the server had read. With a `tcp_rmem` of 32 MiB, a blocked
  connection's receive queue can hold a whole HTTP/2 window. It failed 2 runs of 48, and once in CI. Subtracting the queue from `/proc/net/tcp` failed too: beside another test's 16,000 sockets it timed out once in eight runs,
  probably because each read of that file blocked the test's one thread. The test now limits the receive buffer, and passed 90 runs of 90.
- **Four cores for a validator.** At a load average near 100, two Solana tests got too many 503s. Those jobs now reserve eight.

## Mutations

Each of `cores / 4` workers has a copy of the source and of one built target directory. The profile `mutation` is incremental, so a
patch recompiles little. Seeds run in batches of 200 instead of 1,000, and a patch builds only the executable that it needs.
The old script also listed the guarantees that count, so a new checker went unnoticed; the new one lists the three that do not.
Four patches on two workers took 22 to 188 s each, at `nice -n 15` and a load average of about 60. A run of all patches was not timed.
