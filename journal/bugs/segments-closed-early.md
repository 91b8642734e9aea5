# Segments of a table's topic closed at 50 MB

**Found by** an outside check of brokers' settings.

**Seen.** With batches of 4 kB, a segment closed at 48 MB. Each holds two memory maps in the broker, so 30 TB would need far more than Linux allows by default.

**Cause.** Topics had `segment.index.bytes` of 128 KiB, and a full index closes its segment.

**Fix.** It is 3 MiB, which lasts for 1 GiB at any size of batch. The coordinator gives that to tables' topics and `early` if they still have exactly 128 KiB, unless the config asks for it.
Existing internal topics keep their setting, as they are trimmed.

**Cost.** 6 MiB of sparse files and address space in the broker for each partition's open segment.

**Test.** `SizeLimitsIT`.
