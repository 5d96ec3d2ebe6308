# Prometheus alerting rules for servers that are scraped as the job `seamline`. docs/monitoring.md says what to do about each.
#
# A counter begins again with its server. If an event comes before the first scrape, there is no earlier sample to rise
# from, and `increase` is 0. The clauses with `unless` fire for such an event. They look back two minutes, past a scrape that failed.
# After a longer gap they stay quiet only if `seamline_counters_epoch` shows that the counter is still the same one.
groups:
  - name: seamline
    rules:
      - record: seamline:same_counters:15m
        expr: seamline_counters_epoch == last_over_time(seamline_counters_epoch[1d] offset 15m)
      - record: seamline:same_counters:1h
        expr: seamline_counters_epoch == last_over_time(seamline_counters_epoch[1d] offset 1h)
      - alert: SeamHasNoLeader
        expr: max by (scope) (seamline_seam_leading) == 0
        for: 30s
        labels: { severity: page }
      - alert: SeamStalled
        expr: max by (scope) (seamline_seam_stalled_seconds) > 10
        labels: { severity: page }
      - alert: DiskFailed
        expr: >
          seamline_disk_in_trouble == 1 or increase(seamline_disk_failures_total[15m]) > 0
          or (seamline_disk_failures_total > 0 unless last_over_time(seamline_disk_failures_total[2m] offset 15m))
          unless (seamline_disk_failures_total == last_over_time(seamline_disk_failures_total[1d] offset 15m) and seamline:same_counters:15m)
        labels: { severity: page }
      - alert: DigestsDiverged
        expr: seamline_digests_differed_total > 0
        labels: { severity: page }
      - alert: ServerCannotCatchUp
        expr: >
          increase(seamline_dead_ends_total[15m]) > 0
          or (seamline_dead_ends_total > 0 unless last_over_time(seamline_dead_ends_total[2m] offset 15m))
          unless (seamline_dead_ends_total == last_over_time(seamline_dead_ends_total[1d] offset 15m) and seamline:same_counters:15m)
        labels: { severity: page }
      - alert: ServerNotServing
        expr: up{job="seamline"} == 0 or seamline_serving == 0
        for: 2m
        labels: { severity: page }
      - alert: LogNotPruned
        expr: seamline_log_overlong == 1
        labels: { severity: page }
      - alert: ScopeSetAside
        expr: seamline_scopes_set_aside > 0
        for: 30m
        labels: { severity: ticket }
      - alert: ServerLagging
        expr: max by (instance) (seamline_batches_missing) > 1000
        for: 2m
        labels: { severity: ticket }
      - alert: PeerSilent
        expr: seamline_peer_silent_seconds > 10
        for: 5m
        labels: { severity: ticket }
      - alert: ServerNotRepaired
        expr: seamline_repaired == 0
        for: 30m
        labels: { severity: ticket }
      - alert: DoubleSpend
        expr: >
          increase(seamline_double_spends_total[1h]) > 0
          or (seamline_double_spends_total > 0 unless last_over_time(seamline_double_spends_total[2m] offset 1h))
          unless (seamline_double_spends_total == last_over_time(seamline_double_spends_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: LostHistory
        expr: >
          increase(seamline_lost_cuts_total[1h]) > 0
          or (seamline_lost_cuts_total > 0 unless last_over_time(seamline_lost_cuts_total[2m] offset 1h))
          unless (seamline_lost_cuts_total == last_over_time(seamline_lost_cuts_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: GroupForged
        expr: >
          increase(seamline_forged_groups_total[1h]) > 0
          or (seamline_forged_groups_total > 0 unless last_over_time(seamline_forged_groups_total[2m] offset 1h))
          unless (seamline_forged_groups_total == last_over_time(seamline_forged_groups_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: GroupUnchecked
        expr: >
          increase(seamline_unchecked_groups_total[1h]) > 0
          or (seamline_unchecked_groups_total > 0 unless last_over_time(seamline_unchecked_groups_total[2m] offset 1h))
          unless (seamline_unchecked_groups_total == last_over_time(seamline_unchecked_groups_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: SecondCreation
        expr: >
          increase(seamline_second_creations_total[1h]) > 0
          or (seamline_second_creations_total > 0 unless last_over_time(seamline_second_creations_total[2m] offset 1h))
          unless (seamline_second_creations_total == last_over_time(seamline_second_creations_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: ScatteredRights
        expr: >
          increase(seamline_overscattered_sessions_total[1h]) > 0
          or (seamline_overscattered_sessions_total > 0 unless last_over_time(seamline_overscattered_sessions_total[2m] offset 1h))
          unless (seamline_overscattered_sessions_total == last_over_time(seamline_overscattered_sessions_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: DecisionsOverruled
        expr: >
          increase(seamline_overruled_decisions_total[1h]) > 0
          or (seamline_overruled_decisions_total > 0 unless last_over_time(seamline_overruled_decisions_total[2m] offset 1h))
          unless (seamline_overruled_decisions_total == last_over_time(seamline_overruled_decisions_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      - alert: UploadsQuarantined
        expr: >
          increase(seamline_quarantined_groups_total[1h]) > 0
          or (seamline_quarantined_groups_total > 0 unless last_over_time(seamline_quarantined_groups_total[2m] offset 1h))
          unless (seamline_quarantined_groups_total == last_over_time(seamline_quarantined_groups_total[1d] offset 1h) and seamline:same_counters:1h)
        labels: { severity: ticket }
      # One server at a time audits the books, and exports these. Most of its alarms stand for good, so each pages for an hour.
      # Every server gives an alarm the same id, so one that has stood for long enough to page does not again.
      - alert: BooksAreWrong
        expr: >
          max by (kind, id) (seamline_alarm_raised{kind=~"double_spend|ticket_without_stock|stock_without_order|order_without_payment|removed_server_heard"})
          unless count_over_time((max by (kind, id) (seamline_alarm_raised))[1d:1m] offset 1h) > 10
        for: 5m
        labels: { severity: page }
      - alert: AlarmsStand
        expr: max by (kind) (seamline_alarms{kind!="second_scan"}) > 0
        for: 15m
        labels: { severity: ticket }
      - alert: AuditStale
        expr: min(seamline_audit_age_seconds) > 6 * 3600 or absent(seamline_audit_age_seconds)
        for: 15m
        labels: { severity: ticket }
      # Two runs of seamline-backup.timer. A date far in the future is from a wrong clock, and must not hide that.
      - alert: BackupTooOld
        expr: abs(time() - max(seamline_last_backup_timestamp_seconds)) > 13 * 3600
        for: 15m
        labels: { severity: ticket }
