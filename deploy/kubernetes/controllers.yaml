apiVersion: v1
kind: Service
metadata: { name: controllers }
spec:
  clusterIP: None
  publishNotReadyAddresses: true # None is ready until they have found each other.
  selector: { app: drumline-controller }
  ports: [{ name: control, port: 7450 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: controller }
spec:
  serviceName: controllers
  replicas: 3
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: drumline-controller } }
  template:
    metadata: { labels: { app: drumline-controller } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: drumline-controller } }
      terminationGracePeriodSeconds: 40 # A leader first brings the backup up to date.
      containers:
        - name: controller
          image: drumline
          command: [drumline, controller, "--address=$(POD).controllers:7450", "--peers=$(DRUMLINE_ADDRESS)", --listen=0.0.0.0]
          envFrom: [{ configMapRef: { name: drumline } }, { secretRef: { name: drumline } }]
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: DRUMLINE_DIR, value: /disk/drumline }
          readinessProbe:
            exec: { command: [sh, -c, 'drumline ready "$POD.controllers:7450"'] }
            timeoutSeconds: 20
          resources: { requests: { cpu: "1", memory: 2Gi } }
          volumeMounts: [{ name: disk, mountPath: /disk }]
  volumeClaimTemplates:
    - metadata: { name: disk }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 10Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: controller }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: drumline-controller } }
