apiVersion: apps/v1
kind: StatefulSet
metadata: { name: node }
spec:
  serviceName: nodes
  podManagementPolicy: Parallel
  minReadySeconds: 60 # For checkpoints to get their copies back, before an update stops the next.
  selector: { matchLabels: { app: drumline-node } }
  template:
    metadata: { labels: { app: drumline-node } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity: # A checkpoint needs two machines.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: drumline-node } }
      terminationGracePeriodSeconds: 40 # On SIGTERM it moves its work to the others.
      containers:
        - name: node
          image: drumline
          command: [drumline, node, "--id=$(POD)", --slots=8, --port=7460]
          envFrom: [{ configMapRef: { name: drumline } }, { secretRef: { name: drumline } }]
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: DRUMLINE_DIR, value: /disk/drumline }
          startupProbe: { tcpSocket: { port: 7460 }, periodSeconds: 5, failureThreshold: 120 }
          livenessProbe: { tcpSocket: { port: 7460 }, timeoutSeconds: 10, failureThreshold: 12 }
          readinessProbe:
            exec: { command: [sh, -c, 'drumline ready "$POD"'] }
            periodSeconds: 60
            timeoutSeconds: 20
          resources:
            requests: { cpu: "8", memory: 28Gi }
            limits: { memory: 28Gi } # The node sizes its store by this.
          volumeMounts: [{ name: disk, mountPath: /disk }, { name: data, mountPath: /data }]
      volumes: [{ name: data, persistentVolumeClaim: { claimName: data } }]
  volumeClaimTemplates:
    - metadata: { name: disk }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: node }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: drumline-node } }
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: { name: node }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: node }
  minReplicas: 3
  maxReplicas: 300
  metrics:
    - type: External
      external:
        metric: { name: drumline_slots_wanted }
        # Under a node's 8 slots by more than the tenth that Kubernetes ignores, so a full cluster grows.
        target: { type: AverageValue, averageValue: "7" }
    - type: External
      external:
        metric: { name: drumline_nodes_needed }
        target: { type: AverageValue, averageValue: "1" }
  behavior:
    scaleDown: # One at a time, so that no checkpoint's holders all leave together.
      policies: [{ type: Pods, value: 1, periodSeconds: 45 }]
