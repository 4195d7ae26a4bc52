# A second upgrade restored the configuration from before the rollback

Found by an independent model tester. A site returned to 0.3.1, widened an egress rule there, and upgraded again. Each gateway restored its saved configuration, refused its file's difference, and ran the former blocks. 20 of 20 flows stalled, in 4 of 4 runs.

## Cause

0.3.1 leaves the saved files alone, and nothing in them shows that it has run since.

## Fix

The steps of the return now delete the saved configuration. If that was omitted, a gateway whose file has changed since the save stays unready while it hears a peer of 0.3, and names the remedy. A rolling upgrade so stops at its first gateway, before any flow reaches it.

| option | why not |
|---|---|
| Discard the saved state | The second gateway hears only an upgraded peer, and its stale generation wins the conflict. |
| Make the file a child of the saved generation, and drop the former entries | It looks the same as a file that was edited in the middle of the first upgrade, whose former entries have flows. |
| Keep those entries as retired | They overlap the file's, which then opens no flow until a reset order. |

A site that upgrades all gateways at once hears no such peer, and needs the step.

## Test

`saved_configuration_is_held_back_if_the_file_has_changed_and_a_peer_is_of_version_0_3`
