apiVersion: apps/v1
kind: Deployment
metadata: { name: dashboard }
spec:
  selector: { matchLabels: { app: drumline-dashboard } }
  template:
    metadata: { labels: { app: drumline-dashboard } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true }
      containers:
        - name: dashboard
          image: drumline
          command: [drumline, dashboard, --host=0.0.0.0]
          envFrom: [{ configMapRef: { name: drumline } }, { secretRef: { name: drumline } }]
          ports: [{ name: https, containerPort: 8642 }]
          readinessProbe: { tcpSocket: { port: 8642 } }
          resources: { requests: { cpu: 250m, memory: 256Mi } }
