apiVersion: batch/v1
kind: CronJob
metadata: { name: nightly }
spec:
  schedule: 30 1 * * *
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 4
      template:
        spec:
          automountServiceAccountToken: false
          securityContext: { runAsNonRoot: true }
          restartPolicy: Never
          containers:
            - name: submit
              image: drumline
              # A Job's name ends with its scheduled minute, so a late retry has the same day and key.
              command:
                - sh
                - -ec
                - |
                  minute=${JOB##*-}
                  day=`date --utc --date "1969-12-31 UTC + $minute minutes" +%F`
                  exec drumline submit --repeatable --series minutes --key "minutes-$day" --timeout 6h /app/night.py -- "$day" /data/logs /data/trips /data/models
              envFrom: [{ configMapRef: { name: drumline } }, { secretRef: { name: drumline } }]
              env:
                - name: JOB
                  valueFrom: { fieldRef: { fieldPath: "metadata.labels['batch.kubernetes.io/job-name']" } }
              resources: { requests: { cpu: 100m, memory: 256Mi } }
