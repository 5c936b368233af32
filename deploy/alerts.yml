# Prometheus alert rules. They expect the nodes in the job "zonemeta", each with a `zone` label, and proxies in another.
# docs/operations/runbook.md gives the response to each. A range holds two samples at the default scrape interval of one minute.

groups:
  - name: zonemeta
    rules:
      - alert: ZonemetaShardsUnavailable
        # The controller notices a shard without a leader, and the nodes notice that the controller has none.
        # A voter that hears no leader proves nothing: it may be on the far side of a cut link.
        expr: >-
          sum(zonemeta_unreported_shards) > 0
          or (sum(zonemeta_controller_silent) > 0 unless on () (zonemeta_controller_silent == 0 and zonemeta_ready == 1))
        # Above the scrape interval, because one scrape can fall into a normal failover.
        for: 75s
        labels: {severity: critical}
        annotations: {summary: "Some shards have no leader. `zonemeta status` lists them."}
      - alert: ZonemetaZoneDown
        # A node that is cut off from its peers, or whose disk hangs, still answers scrapes.
        # Proxies have zonemeta_ready too, and stay ready without their zone's nodes.
        expr: max by (zone) (zonemeta_ready{job="zonemeta"} or up{job="zonemeta"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No node of zone {{ $labels.zone }} is ready. At most one more node at a time may fail."}
      - alert: ZonemetaNodeDown
        expr: >-
          (zonemeta_ready{job="zonemeta"} or up{job="zonemeta"}) == 0
          and on (zone) max by (zone) (zonemeta_ready{job="zonemeta"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer, or is not ready."}
      - alert: ZonemetaUnderReplicated
        expr: sum(zonemeta_under_replicated_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards have a voter that is down or behind."}
      - alert: ZonemetaOverloaded
        expr: >-
          sum(rate(zonemeta_rejections_total{reason="overloaded"}[3m])) / sum(rate(zonemeta_requests_total[3m])) > 0.001
          or sum(rate(zonemeta_http_rejections_total[3m])) / sum(rate(zonemeta_http_requests_total[3m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests get retry_later."}
      - alert: ZonemetaSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(zonemeta_write_seconds_bucket[3m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Write p99 is {{ $value | humanizeDuration }}."}
      - alert: ZonemetaSlowDisk
        expr: histogram_quantile(0.99, rate(zonemeta_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The log sync p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}."}
      - alert: ZonemetaDiskFilling
        expr: zonemeta_disk_available_bytes / zonemeta_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."}
      - alert: ZonemetaDiskFull
        expr: sum(rate(zonemeta_rejections_total{reason="insufficient_storage"}[3m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Puts get insufficient_storage."}
      - alert: ZonemetaDamagedBlocks
        expr: increase(zonemeta_damage_incidents_total[1h]) > 0 or zonemeta_damaged_ranges > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} has returned damaged blocks."}
      - alert: ZonemetaFailedReplicas
        expr: zonemeta_failed_replicas > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} failed replicas."}
      - alert: ZonemetaRepeatedElections
        expr: sum(increase(zonemeta_elections_total[10m])) - sum(increase(zonemeta_transfers_total[10m])) > sum(zonemeta_leaders)
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} unplanned elections in 10 minutes."}
      - alert: ZonemetaCertificateExpiring
        expr: zonemeta_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
      - alert: ZonemetaClockError
        expr: abs(zonemeta_clock_error_milliseconds) > 5000
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from its peers' by {{ $value }} ms."}
      - alert: ZonemetaLifecycleLag
        expr: zonemeta_lifecycle_lag_seconds > 3600
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Lifecycle rules are {{ $value }} s late on {{ $labels.instance }}, or the clocks have stepped."}
      - alert: ZonemetaGarbageHoldStalled
        expr: sum(zonemeta_garbage_holds{state="stalled"}) > 0
        labels: {severity: warning}
        annotations: {summary: "An unfinished backup has stopped renewing its garbage hold. See `zonemeta admin holds list`."}
      - alert: ZonemetaGarbageHeldAfterRecovery
        expr: sum(zonemeta_garbage_holds{state="recovery"}) > 0
        labels: {severity: warning}
        annotations: {summary: "Recovered shards list no garbage. See `zonemeta admin holds list`."}
