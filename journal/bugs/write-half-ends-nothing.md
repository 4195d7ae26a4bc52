# A dropped write half sent nothing, and `try_read` lost a wake-up

**Found by** an independent model tester, by reading. Both tests below then hung.

| symptom | cause | fix | test |
|---|---|---|---|
| After `set_reset_on_drop(true)`, dropping the write half left both ends waiting. | The half skipped its FIN, and left the reset to the drop of the read half. | A documented limit. A reset [broke working programs](write-half-resets-a-reader.md) and was undone. | `dropped_write_half_with_reset_on_drop_sends_nothing_until_the_read_half_is_dropped` |
| A task that had polled a stream was never woken after a `try_read` or `try_write`. | They polled with a no-op waker, which replaced the stored one. | They poll with the stored waker. | `try_read_and_try_write_keep_a_stored_waker` |

A FIN from the write half would match tokio, but a cancelled writer would then look complete, which the option exists to prevent.

**Cost.** `try_read` and `try_write` take the endpoint's lock twice.

## Status

Both signals that TCP has were coded. A reset lost the responses of working programs, and a FIN made truncated data look complete, which failed `read_half_with_reset_on_drop_outlives_the_write_half`.
[No third behaviour exists](write-half-resets-a-reader.md), since a finished writer and a cancelled one make the same calls.
