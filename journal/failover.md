# Failover without multiplying the storm

## Problem

When a storm exceeded the survivors' rate, endpoints multiplied the work, and then left flows asleep after the queue had gone. The rules had grown one failing seed at a time, to 2,900 lines with
four overload detectors and a mode for large clusters. [Architecture](../docs/architecture.md#failover-and-overload) describes their replacement.
