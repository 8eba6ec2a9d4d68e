apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [controllers.yaml, nodes.yaml, dashboard.yaml, nightly.yaml]
images:
  - name: drumline
    newName: registry.example.com/drumline
    newTag: "0.8.0"
configMapGenerator:
  - name: drumline
    literals:
      - DRUMLINE_ADDRESS=controller-0.controllers:7450,controller-1.controllers:7450,controller-2.controllers:7450
