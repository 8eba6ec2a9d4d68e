# Add this file to `rule_files`. It takes the scrape job to be named drumline, as in docs/monitoring.md.
groups:
  - name: drumline
    rules:
      - alert: DrumlineUnreachable
        expr: up{job="drumline"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The dashboard is down, or no controller leads.
      - alert: DrumlineJobFailed
        expr: time() - drumline_job_failed_timestamp_seconds < 12 * 3600
        labels: { severity: critical }
        annotations:
          summary: "Job {{ $labels.job_id }} ({{ $labels.name }}) has failed. See: drumline logs {{ $labels.job_id }}"
      - alert: DrumlineJobLate
        expr: drumline_job_late == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.job_id }} ({{ $labels.name }}) will be late. See: drumline report {{ $labels.job_id }}"
      # For series that run daily. It also fires if the scheduler has stopped submitting.
      - alert: DrumlineSeriesBehind
        expr: time() - drumline_series_last_success_timestamp_seconds > 30 * 3600
        labels: { severity: warning }
        annotations:
          summary: "No job of the series {{ $labels.series }} has finished for 30 hours."
      - alert: DrumlineGangStalled
        expr: drumline_gang_stalled == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A rank of run {{ $labels.run }} seems to hang."
