apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../leaves]
nameSuffix: -p1
labels:
  - pairs: {partition: p1}
    includeSelectors: true
