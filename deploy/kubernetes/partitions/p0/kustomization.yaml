apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../leaves]
nameSuffix: -p0
labels:
  - pairs: {partition: p0}
    includeSelectors: true
