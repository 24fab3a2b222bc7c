# Needs a metrics adapter that serves `rebundle_wanted_slots`: see docs/guides/kubernetes.md.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: { name: worker }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: worker }
  minReplicas: 1
  maxReplicas: 32
  metrics:
    - type: External
      external:
        metric: { name: rebundle_wanted_slots }
        # One worker's slots.
        target: { type: AverageValue, averageValue: "8" }
