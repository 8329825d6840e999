# The first shard, with voters 1 to 3.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../store]
namePrefix: feature-
