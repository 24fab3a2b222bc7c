# See docs/guides/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: rebundle
images:
  - { name: rebundle, newName: registry.example.com/rebundle, newTag: 0.9.0 }
labels:
  - { pairs: { app.kubernetes.io/name: rebundle }, includeSelectors: true }
resources:
  - rebundle-catalog.yaml
  - rebundle-scheduler.yaml
  - rebundle-worker.yaml
  # - rebundle-autoscaler.yaml
