# Clusters that started together on one host reached each other's executors

Three upgrade audits that a model ran at once got a 401.

**Cause.** `run_upgrade_audit.py` used fixed loopback addresses and ports. `quorate dev` was not affected: it locks each port.

**Fix.** The audit derives its addresses from its process id. No test shows it, because the audit is itself a manual check.
