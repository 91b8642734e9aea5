# A broker with a small request limit stalled a copy

**Found by** an outside check of brokers' settings.

**Seen.** With `socket.request.max.bytes` at 1 MiB, a copy never ended, and the log said only that Kafka does not answer.

**Cause.** Requests were filled up to 16 MiB. The broker closes the connection at one that is too large, so it was sent again unchanged.

**Fix.** After a large request goes unanswered, `SizeLimits` asks that broker for its limit, and batches are cut to it. One record over the limit is refused like one over its topic's.
If the user may not read the limit, the error names the setting and the right. Halving on a guess was turned down: a batch whose answer was lost may be stored, and must be sent again whole.

**Cost.** One small request after each such lost answer.

**Test.** `SizeLimitsIT`.
