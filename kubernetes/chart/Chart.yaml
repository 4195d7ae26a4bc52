apiVersion: v2
name: pumice
description: LoadBalancer Services and pod egress whose connections survive the loss of a gateway
version: 0.4.0
appVersion: 0.4.0
# The status field `ipMode` is on by default from this version.
kubeVersion: ">= 1.30.0-0"
