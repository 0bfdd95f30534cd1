# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a healthy executor raises no alert
    interval: 5s
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x60 }
      - { series: 'quorate_ready{job="quorate",instance="a"}', values: 1x60 }
      - { series: 'quorate_has_quorum{job="quorate",instance="a"}', values: 1x60 }
      - { series: 'quorate_serving{job="quorate",instance="a"}', values: 1x60 }
      - { series: 'quorate_problem_executors{job="quorate",instance="a",problem="recovering"}', values: 0x50 1 0x9 }
      - { series: 'quorate_quorum_margin{job="quorate",instance="a"}', values: 2x60 }
      - { series: 'quorate_newest_slot{job="quorate",instance="a"}', values: 300+12x60 }
      - { series: 'quorate_followed_slot{job="quorate",instance="a"}', values: 299+12x60 }
      - { series: 'quorate_ledger_round_trip_seconds{job="quorate",instance="a"}', values: 0.002x60 }
      # One scrape falls into a peer's restart.
      - { series: 'quorate_peer_healthy{job="quorate",instance="a",peer="b"}', values: 1x50 0 1x9 }
      - { series: 'quorate_refused_intents_total{job="quorate",instance="a",reason="position_healthy"}', values: 0+9x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }

  - name: the loss of every executor is the loss of the quorum
    interval: 5s
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 0x20 }
      - { series: 'quorate_ready{job="quorate",instance="a"}', values: 1x10 stale }
      - { series: 'quorate_has_quorum{job="quorate",instance="a"}', values: 1x10 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="QuorateNotServing"}', value: 1 }
          - { labels: '{alertname="QuorateNoQuorum"}', value: 1 }
          - { labels: '{alertname="QuorateExecutorDown"}', value: 1 }

  - name: one miss and a lost ledger raise their alerts
    interval: 5s
    input_series:
      - { series: 'quorate_ready{job="quorate",instance="a"}', values: 1x30 }
      - { series: 'quorate_newest_slot{job="quorate",instance="a"}', values: 300x30 }
      - { series: 'quorate_refused_intents_total{job="quorate",instance="a",reason="ledger_timeout"}', values: 0x10 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="QuorateMissedTriggers"}', value: 1 }
          - { labels: '{alertname="QuorateLedgerStalled"}', value: 1 }
          - { labels: '{alertname="QuorateLedgerUnreachable"}', value: 1 }

  - name: a quorum that cannot land an intent is not serving
    interval: 5s
    input_series:
      - { series: 'quorate_serving{job="quorate",instance="a"}', values: 1x4 0x30 }
      - { series: 'quorate_quorum_margin{job="quorate",instance="a"}', values: 2x4 -3x30 }
      - { series: 'quorate_problem_executors{job="quorate",instance="a",problem="submissions_lost"}', values: 0x4 5x30 }
    promql_expr_test:
      - expr: count by (alertname, problem) (ALERTS{alertstate="firing"})
        eval_time: 2m30s
        exp_samples:
          - { labels: '{alertname="QuorateNotServing"}', value: 1 }
          - { labels: '{alertname="QuorateProblem",problem="submissions_lost"}', value: 1 }

  - name: an alarm outlasts a restart, and ends after it is cleared
    interval: 5s
    input_series:
      - { series: 'quorate_alarms{job="quorate",instance="a"}', values: 0x5 1x5 stale _x10 1x10 0x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m30s
        exp_samples: [{ labels: '{alertname="QuorateUnexplainedTransaction"}', value: 1 }]
      - { expr: ALERTS, eval_time: 5m30s, exp_samples: [] }

  - name: a first burst of rejections between two scrapes is noticed
    interval: 5s
    input_series:
      - { series: 'quorate_api_errors_total{job="quorate",instance="a",code="overloaded"}', values: 0x10 50000x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m30s
        exp_samples: [{ labels: '{alertname="QuorateRequestsRejected"}', value: 1 }]

  - name: on Solana, finality raises no alert and a draining fee payer does
    interval: 5s
    input_series:
      - { series: 'quorate_newest_slot{job="quorate",instance="a"}', values: 300+12x60 }
      - { series: 'quorate_followed_slot{job="quorate",instance="a"}', values: 259+12x60 }
      - { series: 'quorate_follower_lag_slots{job="quorate",instance="a"}', values: 1x60 }
      - { series: 'quorate_answer_latency_seconds_bucket{job="quorate",instance="a",le="0.2"}', values: 0+50x60 }
      - { series: 'quorate_answer_latency_seconds_bucket{job="quorate",instance="a",le="+Inf"}', values: 0+50x60 }
      - { series: 'quorate_fee_payer_balance_lamports{job="quorate",instance="a",address="steady"}', values: 9000000000-5000x60 }
      - { series: 'quorate_fee_payer_balance_lamports{job="quorate",instance="a",address="draining"}', values: 9000000000-9000000x60 }
      - { series: 'quorate_fee_payer_balance_lamports{job="quorate",instance="a",address="empty"}', values: 0x60 }
      - { series: 'quorate_cap_maximum{job="quorate",instance="a",cap="full"}', values: 100x60 }
      - { series: 'quorate_cap_spent{job="quorate",instance="a",cap="full"}', values: 91x60 }
      - { series: 'quorate_cap_maximum{job="quorate",instance="a",cap="free"}', values: 100x60 }
      - { series: 'quorate_cap_spent{job="quorate",instance="a",cap="free"}', values: 90x60 }
    promql_expr_test:
      - expr: count by (alertname, address, cap) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="QuorateFeePayerBalanceLow",address="draining"}', value: 1 }
          - { labels: '{alertname="QuorateFeePayerBalanceLow",address="empty"}', value: 1 }
          - { labels: '{alertname="QuorateCapNearlySpent",cap="full"}', value: 1 }

  - name: a disk that fills at the peak rate raises its alert most of a day ahead
    interval: 1m
    input_series:
      - { series: 'quorate_disk_total_bytes{job="quorate",instance="a"}', values: 1000000000000x60 }
      - { series: 'quorate_disk_free_bytes{job="quorate",instance="a"}', values: 480000000000-350000000x60 }
      - { series: 'quorate_disk_total_bytes{job="quorate",instance="b"}', values: 1000000000000x60 }
      - { series: 'quorate_disk_free_bytes{job="quorate",instance="b"}', values: 480000000000-1000000x60 }
      - { series: 'quorate_problem_executors{job="quorate",instance="a",problem="disk_low"}', values: 0x50 1x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorateDiskFilling",instance="a"}', value: 1 }
      - expr: count(ALERTS{alertstate="firing",alertname="QuorateDiskLow"})
        eval_time: 55m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: a serving group hides neither one without a quorum nor one that cannot be scraped
    interval: 5s
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x30 }
      - { series: 'quorate_groups{job="quorate",instance="a",group="g0"}', values: 3x30 }
      - { series: 'quorate_serving{job="quorate",instance="a",group="g0"}', values: 1x30 }
      - { series: 'quorate_groups{job="quorate",instance="b",group="g1"}', values: 3x30 }
      - { series: 'quorate_serving{job="quorate",instance="b",group="g1"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing",alertname=~"QuorateNotServing|QuorateGroupMissing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="QuorateNotServing",group="g1"}', value: 1 }
          - { labels: '{alertname="QuorateGroupMissing"}', value: 1 }
