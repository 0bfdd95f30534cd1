# Prometheus alert rules. One scrape job is one cluster, and its name starts with "quorate".
# With several groups, an alert that has the label "group" is about that group alone.
# docs/reference/metrics.md describes the metrics, and docs/operating/operations.md the procedures.
groups:
  - name: quorate-safety
    rules:
      - alert: QuorateUnexplainedTransaction
        # The executor stores the count. The range covers the time for which a restarting one cannot be scraped.
        expr: max_over_time(quorate_alarms[2m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} saw a use of the cluster's keys that no quorum voted for."
          description: Another holder may be using the key. quorate status names the transaction, and quorate clear-alarms ends this alert.

      - alert: QuorateExecutorOutvoted
        expr: increase(quorate_outvoted_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} builds other bytes than the quorum."
          description: quorate status names the differing field. Check this executor's feed, binary and fee payers.

      - alert: QuorateDigestMismatch
        expr: max by (job) (increase(quorate_refused_intents_total{reason="digest_mismatch"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: Intents are refused because no quorum builds equal bytes.
          description: quorate explain names the differing executors and fields for one intent.

  - name: quorate-availability
    rules:
      - alert: QuorateNotServing
        # The second operand keeps the series while no executor can be scraped.
        expr: (max by (job, group) (quorate_serving) or on (job) 0 * max by (job) (up{job=~"quorate.*"})) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No new intent would land.
          description: quorate status lists the causes.

      - alert: QuorateGroupMissing
        expr: max by (job) (quorate_groups) > count by (job) (max by (job, group) (quorate_groups))
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No executor of some group can be scraped, so the intents of its keys may not land.
          description: quorate status names the group. The scrape job must list the executors of every group.

      - alert: QuorateProblem
        expr: max by (job, group, problem) (avg_over_time(clamp_max(quorate_problem_executors, 1)[1m:5s])) > 0.5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "At least one executor has the problem {{ $labels.problem }}."
          description: quorate status names the executors, and docs/operating/monitoring.md describes the problem.

      - alert: QuorateNoQuorum
        expr: (max by (job, group) (quorate_has_quorum * quorate_ready) or on (job) 0 * max by (job) (up{job=~"quorate.*"})) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No executor reports a quorum, so triggers are missed.
          description: Start or reconnect a majority of the executors. Do not empty or restore any disk.

      - alert: QuorateNoQuorumMargin
        expr: max by (job, group) (quorate_quorum_margin and quorate_serving == 1) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: One more failed executor ends the service.
          description: Interrupt any rolling restart, and repair the executors for which quorate status lists a problem.

      - alert: QuorateMissedTriggers
        expr: >-
          max by (job, reason) (increase(quorate_refused_intents_total{
            reason=~"quorum_timeout|ledger_timeout|collision|pin_unavailable|period_limit_exceeded"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Triggers that arrived in time were refused as {{ $labels.reason }}."
          description: Run quorate status, and quorate explain for a recent id.

      - alert: QuorateLateTriggers
        expr: max by (job, reason) (increase(quorate_refused_intents_total{reason=~"window_passed|stale_pin"}[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Triggers were refused as {{ $labels.reason }}."
          description: Check the bots' clocks, their ledger feeds and their network paths.

      - alert: QuorateExecutorDown
        expr: up{job=~"quorate.*"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          description: Read journalctl -u quorate-executor. If the machine is lost, replace it.

      - alert: QuorateExecutorNotReady
        expr: quorate_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still recovering."
          description: Recovery needs the ledger and active peers. During a refill, quorate_stored_outcomes grows.

      - alert: QuoratePeerUnhealthy
        expr: min by (job, peer) (avg_over_time(quorate_peer_healthy[2m])) < 0.75
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is unreachable, slow or recovering for at least one executor."
          description: quorate status shows each link.

      - alert: QuoratePeerRejected
        expr: quorate_peer_rejected == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The handshake between {{ $labels.instance }} and {{ $labels.peer }} is rejected."
          description: quorate status names the differing key or setting.

      - alert: QuorateReloadFailed
        expr: quorate_reload_failed == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The configuration file of {{ $labels.instance }} is not in force."
          description: quorate status shows the error. The earlier limits, keys or tokens still apply.

      - alert: QuorateTokensDiffer
        expr: max by (job) (quorate_tokens_hash) != min by (job) (quorate_tokens_hash)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The executors accept different tokens, so a revoked secret may still work."
          description: quorate status names the executors. Copy every configuration again.

      - alert: QuorateScrapeRestricted
        expr: quorate_scrape_restricted == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The scrape of {{ $labels.instance }} lacks the caps and balances, so their alerts cannot fire."
          description: Give Prometheus a token with the read scope.

      - alert: QuorateEmergencyStop
        expr: max by (job) (quorate_stopped) == 1
        labels: { severity: critical }
        annotations:
          summary: The emergency stop is applied on at least one executor.
          description: quorate resume lifts it.

  - name: quorate-ledger
    rules:
      - alert: QuorateLedgerStalled
        expr: max by (job, group) (changes(quorate_newest_slot[1m])) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No executor receives new slots.
          description: Check the ledger and its feed port.

      - alert: QuorateFeedLag
        expr: quorate_feed_lag_slots > 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The ledger feed of {{ $labels.instance }} is {{ $value }} slots behind."
          description: It votes late or not at all. Check its path to the ledger.

      - alert: QuorateFollowerLag
        expr: quorate_follower_lag_slots > 8 and quorate_ready == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not processed the last {{ $value }} final blocks."
          description: Answers that wait for an expiry stay pending. Check its CPU and its path to the ledger.

      - alert: QuorateLedgerUnreachable
        expr: quorate_ready == 1 unless quorate_ledger_round_trip_seconds
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets no reply from the ledger's submission port."
          description: Check that UDP passes in both directions.

      - alert: QuorateLedgerRejections
        expr: sum by (job, cause) (increase(quorate_ledger_rejections_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The ledger rejected transactions as {{ $labels.cause }}."
          description: Read the executors' logs.

      - alert: QuorateSendFailures
        expr: increase(quorate_ledger_send_failures_total{cause!="deadline_passed"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not send transactions: {{ $labels.cause }}."
          description: quorate status shows the last error.

      - alert: QuorateFeePayerBalanceLow
        # Below 0.1 SOL, or empty within six hours at the rate of the last hour.
        expr: >-
          min by (job, address) (quorate_fee_payer_balance_lamports) < 1e8
          or min by (job, address) (predict_linear(quorate_fee_payer_balance_lamports[1h], 6 * 3600)) < 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Fee payer {{ $labels.address }} is running out of lamports."
          description: Fund it. The transactions of an empty fee payer do not land.

      - alert: QuorateCapNearlySpent
        expr: max by (job, group, cap) (quorate_cap_spent / (quorate_cap_maximum > 0)) > 0.9
        labels: { severity: warning }
        annotations:
          summary: "Over 90% of {{ $labels.cap }} is spent."
          description: Check the bot's spending, or raise the cap. Intents beyond it are refused until the period ends.

  - name: quorate-resources
    rules:
      - alert: QuorateAnswerLatency
        expr: >-
          histogram_quantile(0.99, sum by (job, instance, le) (rate(quorate_answer_latency_seconds_bucket[1m]))) > 0.3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The p99 from trigger to answer at {{ $labels.instance }} exceeds 300 ms."
          description: An answer takes about twice the time to the ledger, so triggers use half of the default window.

      - alert: QuorateRequestsRejected
        expr: sum by (job, code) (rate(quorate_api_errors_total{code=~"overloaded|rate_limited|stale_feed|internal"}[1m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Requests are rejected as {{ $labels.code }}."
          description: quorate_api_calls_total gives the rate of each token.

      - alert: QuorateDiskFilling
        # Below 10%, or full within a day at the rate of the last six hours.
        expr: >-
          quorate_disk_free_bytes / quorate_disk_total_bytes < 0.1
          or predict_linear(quorate_disk_free_bytes[6h], 24 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling."
          description: Every executor stores the same data, so enlarge all disks. docs/operating/operations.md has the procedure.

      - alert: QuorateDiskLow
        expr: max by (job) (quorate_problem_executors{problem="disk_low"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A disk has under 5% free, or is full within six hours.
          description: An executor with a full disk exits, and equal disks fill together. Enlarge them now.

      - alert: QuorateSlowDisk
        expr: quantile_over_time(0.9, quorate_log_backlog_seconds[2m]) > 0.015
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Log syncs on {{ $labels.instance }} exceed the default vote_timeout_ms."
          description: Votes wait for these syncs. Move other I/O off the disk, or replace it.

      - alert: QuorateClockOffset
        expr: abs(quorate_clock_offset_seconds) > 0.025
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's time."
          description: Repair its time synchronization. A majority of the clocks must stay within 50 ms of the median.

      - alert: QuorateClockUnbounded
        expr: quorate_clock_bounded == 0 and quorate_ready == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot bound the cluster's time, and does not submit."
          description: It reaches no quorum, or most clocks disagree.
