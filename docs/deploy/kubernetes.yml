# One region of five. NEVER APPLIED to a real cluster: these objects have only passed kubernetes-validate.
#
#   for region in us-east us-central us-west eu-west eu-central; do
#     sed "s/REGION_NAME/$region/g" kubernetes.yml | kubectl --context $region apply -f -
#     regionfast cert node "*.regionfast.$region.svc.cluster.local" "sql.$region.svc.cluster.local" localhost \
#       --ca ca --certs $region
#     kubectl --context $region -n $region create secret generic regionfast-node --from-file $region
#   done
#   kubectl --context us-east -n us-east port-forward regionfast-0 7400 &
#   regionfast init --host localhost:7400 --certs admin
#
# Pods in all regions must be able to resolve and reach each other's names. Applications connect to the service "sql".
apiVersion: v1
kind: Namespace
metadata: {name: REGION_NAME}
---
apiVersion: v1
kind: Service
metadata: {name: regionfast, namespace: REGION_NAME}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must find each other in order to become ready
  selector: {app: regionfast}
  ports: [{name: nodes, port: 7400}, {name: http, port: 7480}]
---
apiVersion: v1
kind: Service # for clients: only the pods that are ready
metadata: {name: sql, namespace: REGION_NAME}
spec:
  selector: {app: regionfast}
  ports: [{name: sql, port: 5432}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget # it holds for one region, so do not work on two at once
metadata: {name: regionfast, namespace: REGION_NAME}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: regionfast}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: regionfast, namespace: REGION_NAME}
spec:
  serviceName: regionfast
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30 # for leases to come back before the next pod restarts
  selector: {matchLabels: {app: regionfast}}
  template:
    metadata: {labels: {app: regionfast}}
    spec:
      terminationGracePeriodSeconds: 40
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: regionfast}}}
      containers:
        - name: regionfast
          # Build it from ../Containerfile. Give each build a tag of its own, or any restart may be an upgrade.
          image: regionfast:0.1.0
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # In the machine's memory and not the pod's, so that a new pod does not count as a reboot.
            - {name: REGIONFAST_WITNESS_DIR, value: /witness/regionfast}
            # It outlives the pod. Leave this volume as it is when you put the data back to a snapshot.
            - {name: REGIONFAST_PEERS_DIR, value: /peers}
          args:
            - start
            - --region=REGION_NAME
            - --certs=/certs
            - --memory=12GiB
            - --listen=0.0.0.0:7400
            - --sql=0.0.0.0:5432
            - --http=0.0.0.0:7480
            - --advertise=$(POD).regionfast.REGION_NAME.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.us-east.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.us-central.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.us-west.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.eu-west.svc.cluster.local:7400
            - --join=regionfast-0.regionfast.eu-central.svc.cluster.local:7400
          resources: {requests: {cpu: "8", memory: 16Gi}, limits: {memory: 16Gi}}
          readinessProbe: {httpGet: {path: /health/ready, port: 7480}, periodSeconds: 2}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: peers, mountPath: /peers}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: witness, mountPath: /witness}
      volumes:
        - {name: certs, secret: {secretName: regionfast-node, defaultMode: 0440}}
        - {name: witness, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Ti}}}
    - metadata: {name: peers}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
