# Prometheus rules for a firm's own nodes. Scrape each with its admin token:
#
#   - job_name: relay-kenya-a
#     authorization: {credentials_file: /etc/relay/kenya.a/admin-token}
#     static_configs: [{targets: ["127.0.0.1:7001"]}]
groups:
  - name: relay
    rules:
      - alert: RelayNodeDown
        expr: up{job=~"relay.*"} == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} does not answer."}
      - alert: RelayNodeNotReady
        expr: relay_ready == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} has not caught up. Its /readyz says with what."}
      - alert: RelayLedgerNeedsVouch
        expr: relay_ledger_needs_vouch == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} has stopped until a silent replica is back, or you vouch for the disk of {{ $labels.job }} with relay ledger --vouch. See docs/guides/ledger.md."}
      - alert: RelayReplicaDemoted
        expr: max by (ledger) (relay_ledger_replica_demoted) == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.ledger }} goes on without a replica. Bring it back, or replace it, before another fails."}
      - alert: RelayReplicaMissing
        expr: max by (ledger) (relay_ledger_replica_missing) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.ledger }} lacks a spare or a follower, or a spare has taken a lost voter's place. Its leader's status names the replica."}
      - alert: RelaySiteHasMajority
        expr: max by (ledger) (relay_ledger_site_has_majority) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "One site has a majority of the voters of {{ $labels.ledger }}, so its loss would lose confirmed payments. See 'Choose three sites' in docs/guides/ledger.md."}
      - alert: RelayLedgerOldKeysWait
        expr: max by (ledger) (relay_ledger_old_keys_wait) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} refuses keys that are not UUIDv7s since its upgrade. Its leader's status says what ends that. See docs/guides/archive.md."}
      - alert: RelayLedgerArchive
        expr: relay_ledger_archive_fault == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} cannot write or read its archive. Its status says why. See docs/guides/archive.md."}
      - alert: RelayLedgerArchiveLacks
        expr: relay_ledger_archive_lacks == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The archive of {{ $labels.job }} has never had some volumes. Replace no other replica until it has. See docs/guides/archive.md."}
      - alert: RelayLedgerFloorWaits
        expr: relay_ledger_floor_waits == 1
        labels: {severity: ticket}
        annotations: {summary: "The time of {{ $labels.ledger }} was set back, so its data folder grows until the date in its status. See docs/guides/archive.md."}
      - alert: RelayDiskFilling
        expr: relay_disk_lasts_seconds < 14 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A disk of {{ $labels.job }} will be full in {{ $value | humanizeDuration }}. See docs/guides/archive.md."}
      - alert: RelayDiskFull
        expr: relay_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} is short of disk space. Give it more, before it stops or new work is refused."}
      - alert: RelayReloadRefused
        expr: relay_reload_failed == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} refused its files, and may not start from them. Its status says why."}
      - alert: RelayRunOut
        expr: relay_run_out > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} has a shortage that stops its business: {{ $labels.kind }}. Its status says what to do."}
      - alert: RelayRunningOut
        expr: relay_running_out{kind!~"charter|rows"} > 0 # Those have alerts of their own.
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has a shortage that will stop its business: {{ $labels.kind }}. Its status says what to do."}
      - alert: RelayLogDropped
        expr: increase(relay_log_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} cannot write its log. See to its reader, and restart the node if that has gone."}
      - alert: RelayClockWrong
        expr: abs(relay_clock_seconds - timestamp(relay_clock_seconds)) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.job }} differs from Prometheus's."}

      - alert: RelayMoneyNotConserved
        expr: relay_ledger_conserved == 0
        labels: {severity: page}
        annotations: {summary: "The accounts of {{ $labels.ledger }} do not add up to what was issued. Stop {{ $labels.job }}, and keep its disk."}
      - alert: RelayLedgerHalted
        expr: max by (ledger) (relay_ledger_halted) == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} has lost what it confirmed, and has stopped. Keep every disk, and see 'The ledger has gone back' in docs/guides/ledger.md."}
      - alert: RelayLedgerAwaitsConnectors
        expr: max by (ledger) (relay_ledger_awaited_connectors) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} was restored, and takes no payments until its connectors report, which they cannot while any other ledger is down. relay ledger waive ends the wait. See docs/guides/reconciling.md."}
      - alert: RelayLedgerHasBreaks
        expr: max by (ledger) (relay_ledger_breaks) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A restore of {{ $labels.ledger }} has left somebody out of pocket. Run 'relay ledger breaks'."}
      - alert: RelayEscrowsInDoubt
        expr: max by (ledger) (relay_ledger_escrows_in_doubt) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "A restore of {{ $labels.ledger }} has left customers' money locked until you act. See 'End what is in doubt' in docs/guides/reconciling.md."}
      - alert: RelayLedgerRefused
        expr: relay_ledgers_refused > 0
        labels: {severity: page}
        annotations: {summary: "A ledger lacks what {{ $labels.job }} saw of it. Its status names the ledger: tell that operator what its log says."}
      - alert: RelayLedgerDoubted
        expr: relay_ledger_members_refused > 0 or increase(relay_ledger_revoked_heads_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A member says that {{ $labels.ledger }} has gone back, and has no good proof. The log of {{ $labels.job }} names it."}
      - alert: RelayLedgerWithoutLeader
        expr: max by (ledger) (relay_ledger_leading) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} has no leader, and is outside its published bounds."}
      - alert: RelayLedgerKeepsElecting
        expr: max by (ledger) (increase(relay_ledger_terms_total[10m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.ledger }} keeps changing leader. Look at its disks and links."}

      - alert: RelayCommitteeStalled
        expr: relay_notary_payments > 0 and increase(relay_notary_blocks_total[2m]) == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Committee {{ $labels.committee }} has payments and makes no blocks. Their money is locked until it does."}
      - alert: RelayCommitteeForked
        expr: relay_notary_halted == 1 or relay_notary_forked_members > 0
        labels: {severity: page}
        annotations: {summary: "The log of committee {{ $labels.committee }} has forked, or a member lies about it. Payments may stay undecided. Keep every disk, and see 'If the log forks' in docs/notary.md."}
      - alert: RelayCommitteePaymentsLocked
        expr: relay_notary_payments_locked == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Committee {{ $labels.committee }} is wound up, and has payments that it cannot decide. Its status names them. See 'Wind up a committee' in docs/guides/notary.md."}
      - alert: RelayEscrowsStranded
        expr: max by (ledger) (relay_ledger_escrows_stranded) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.ledger }} holds escrows whose notaries cannot read their closing. Its log names it. See 'The archive' in docs/guides/notary.md."}
      - alert: RelayNotaryArchive
        expr: relay_notary_archive_trouble == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} lacks a closing, or cannot write or read one. Its status says which. See 'The archive' in docs/guides/notary.md."}
      - alert: RelayNotaryStoreDamaged
        expr: relay_notary_store_damaged == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} cannot read some old verdicts, and depends on the others for them. See 'Mend a damaged store' in docs/guides/notary.md."}
      - alert: RelayCommitteeLostKey
        expr: relay_notary_lost_key == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Committee {{ $labels.committee }} has a revoked key and no successor, so it survives one fault fewer. If wallets use it, see that every member is up and willing."}
      - alert: RelayCharterRunningOut
        expr: relay_notary_charter_seconds - time() > 0 < 3600
        labels: {severity: ticket}
        annotations: {summary: "Committee {{ $labels.committee }} has stopped renewing. That is right only if a member has left."}

      - alert: RelayConnectorLostMoney
        expr: relay_connector_losses > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.job }} paid out and could not claim. Its log says which bound was broken."}
      - alert: RelayConnectorMostlyLocked
        expr: relay_connector_money{state="locked"} > ignoring (state) 2 * relay_connector_money{state="free"}
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Two thirds of the money on {{ $labels.ledger }} is locked. relay liquidity shows by whom."}

      - alert: RelayPaymentsSlow
        expr: histogram_quantile(0.99, rate(relay_wallet_latency_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "One payment in a hundred at {{ $labels.job }} takes over a second, counting receivers' time."}
      - alert: RelayPaymentsFailing
        expr: >- # No customer can cause these with an order of its own.
          sum without (code) (rate(relay_wallet_failures_total{code=~"unavailable|disk_full|ledger_slow|stalled|withdrawn|no_charter|untrusted_committee|revoked|halted|pool_short|bad_terms|bad_signature|bad_certificate|bad_letter"}[5m]))
          > 0.05 * sum without (state) (rate(relay_wallet_sent_total[5m]))
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over 5% of payments at {{ $labels.job }} fail. Its failures are counted by code."}
      - alert: RelayPaymentsFindNoWay
        expr: >- # A corridor may have closed, but one customer's odd orders can also cause these.
          sum without (code) (rate(relay_wallet_failures_total{code=~"no_route|no_committee|no_such_pair|price_too_low|no_liquidity|over_limit|busy|expired|deadline_passed|too_little_time"}[5m]))
          > 0.05 * sum without (state) (rate(relay_wallet_sent_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 5% of payments at {{ $labels.job }} find no route, room or time. Its failures are counted by code."}
      - alert: RelayWalletRowsFull
        expr: relay_wallet_row_room_bytes < 2^29 and relay_wallet_rows > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has little room left for rows on its ledger. Without any, it makes no new grants or bills."}
      - alert: RelayBankCoreFailing
        expr: rate(relay_wallet_bank_requests_total{result="failed"}[2m]) > 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The bank's core does not answer {{ $labels.job }}, so its customers can neither pay nor be paid."}
      - alert: RelayBankBreak
        expr: increase(relay_wallet_bank_breaks_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The bank's core has posted a payment that a restore of the ledger has lost. The log of {{ $labels.job }} names it."}
      - alert: RelayBankDiffers
        expr: relay_wallet_bank_difference != 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The books of the bank behind {{ $labels.job }} differ from its pooled account. One of the two has lost payments."}
      - alert: RelayWebhooksOwed
        expr: time() - (relay_wallet_webhook_owed_since_seconds > 0) > 900
        labels: {severity: ticket}
        annotations: {summary: "The endpoint of {{ $labels.job }} has not taken some outcomes for a quarter of an hour. GET /v1/webhooks lists them."}
