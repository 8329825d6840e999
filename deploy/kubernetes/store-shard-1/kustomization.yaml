# A second shard, with voters 4 to 6. Its own label gives it its own disruption budget and spread over the zones.
# For a further one, copy this directory, and raise the suffix, the label and the first ordinal.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../store]
namePrefix: feature-
nameSuffix: -shard-1
labels:
  - pairs: {app.kubernetes.io/component: feature-store-shard-1}
    includeSelectors: true
patches:
  - target: {kind: StatefulSet}
    patch: '[{"op": "replace", "path": "/spec/ordinals/start", "value": 4}]'
