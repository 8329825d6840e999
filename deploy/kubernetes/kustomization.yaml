# Three registry members, one store shard, two publishers, and roots and a pool of leaves that both autoscale.
# The registry and the store stay unready until 'admin create-registry' and 'admin create-store' have run once. No Job runs
# them, since a later apply would repeat it on volumes that are empty by mistake.
# docs/operations.md gives the steps, and says what was checked.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - registry.yaml
  - store-shard-0
  # A second shard of a new store. Add feature-store-shard-1-4.feature-store-shard-1:7400, and likewise 5 and 6, to STORE_MEMBERS.
  # - store-shard-1
  - publishers.yaml
  - roots.yaml
  - leaves.yaml
  - network-policy.yaml
images:
  - name: trimfan
    newTag: 0.3.0
configMapGenerator:
  - name: trimfan
    literals:
      - TRIMFAN_REGISTRY=registry-1.registry:2181,registry-2.registry:2181,registry-3.registry:2181
      - TRIMFAN_FEATURE_STORE=trimfan://feature-store-1.feature-store:7400,feature-store-2.feature-store:7400,feature-store-3.feature-store:7400
      - STORE_MEMBERS=feature-store-1.feature-store:7400,feature-store-2.feature-store:7400,feature-store-3.feature-store:7400
      - TRIMFAN_HOST=0.0.0.0
      - TRIMFAN_CREDENTIALS=/etc/trimfan/credentials.json
patches:
  - path: pod-defaults.yaml
    target:
      kind: StatefulSet|Deployment
