#!/usr/bin/env bash
# Times the mirror's first load against a bare COPY FROM, TURNS times (3), and then its lag under writes
# for WRITE_SECONDS (60). The source and the target are two databases of one server. It fails unless the
# mirror is exact.
#
#   mirror-speed.sh LAUNCHER POSTGRES_BIN FIRST_OF_TWO_FREE_PORTS [keyed|keyless [FORMAT [ROWS [CHANGES_PER_SECOND]]]]
set -euo pipefail
launcher=$(realpath "$1") port=$3 kind=${4:-keyed} format=${5:-json} rows=${6:-3000000} rate=${7:-30000}
turns=${TURNS:-3} seconds=${WRITE_SECONDS:-60}
source "$(dirname "$0")/postgres.sh" "$2" "$port"
target=${admin%postgres}target
ask() { "$postgres/psql" -XAtq -v ON_ERROR_STOP=1 "$target" -c "$1"; }
timed() { { TIMEFORMAT=%1R && time "$@" >/dev/null; } 2>&1; }
renew() { sql -c 'DROP DATABASE IF EXISTS target (FORCE)' -c 'CREATE DATABASE target' -c CHECKPOINT 2>/dev/null; }
mirror() {
  "$launcher" mirror --config config.toml --to "$target" &>mirror.log &
  load=$!
}
await_exact() {
  until [[ $(ask 'SELECT exact FROM tidemark_mirror.tables' 2>/dev/null) == t ]]; do
    kill -0 "$load"
    sleep 0.2
  done
}

columns='id bigint, account int, amount numeric(12,2), booked timestamptz, settled boolean, reference uuid, memo text'
sql -c "ALTER SYSTEM SET max_wal_size = '8GB'" -c 'SELECT pg_reload_conf()' -c "CREATE TABLE ledger ($columns)" -c "
  INSERT INTO ledger SELECT n, random() * 10000, random() * 1000, now() - random() * interval '1 year',
    random() < 0.5, gen_random_uuid(), md5(n::text) FROM generate_series(1, $rows) n" \
  -c 'ALTER TABLE ledger REPLICA IDENTITY FULL' -c '\copy ledger TO rows'
if [[ $kind == keyed ]]; then sql -c 'ALTER TABLE ledger ADD PRIMARY KEY (id)'; else sql -c 'CREATE INDEX ON ledger (id)'; fi
sql -c 'VACUUM ANALYZE ledger'
cat >config.toml <<END
name = "timed"
kafka = { bootstrap = "127.0.0.1:$((port + 1))", embedded = true }
output.format = "$format"
source.url = "postgresql://capture@127.0.0.1:$port/postgres"
END
"$launcher" check --config config.toml --sql | sql
"$launcher" up --config config.toml --dir run --nodes 1 --heap-mb 1024 >/dev/null
"$launcher" status --config config.toml --wait-live 600 >/dev/null

for turn in $(seq "$turns"); do
  renew
  ask "CREATE TABLE bare ($columns)"
  echo -n "COPY $(timed ask '\copy bare FROM rows') s, its index $(timed ask 'CREATE INDEX ON bare (id)') s, "
  renew
  mirror
  echo "mirror $(timed await_exact) s, load average $(cut -d' ' -f1 /proc/loadavg)"
  if ((turn < turns)); then kill "$load"; fi
done

# Each transaction inserts 50 rows and updates 50, of which a few are far busier than the rest.
cat >writes.sql <<END
\set first random_zipfian(1, $((rows / 50)), 1.1) * 50
BEGIN;
INSERT INTO ledger SELECT nextval('ids'), n, n, now(), false, gen_random_uuid(), md5(n::text) FROM generate_series(1, 50) n;
UPDATE ledger SET amount = amount + 1 WHERE id > :first - 50 AND id <= :first;
COMMIT;
END
sql -c "CREATE SEQUENCE ids START $((rows + 1))"
"$postgres/pgbench" -n -c 4 -T "$seconds" -R $((rate / 100)) -f writes.sql "$admin" >pgbench.log &
while kill -0 $! 2>/dev/null; do
  ask 'SELECT round(extract(epoch FROM clock_timestamp() - source_time), 2) FROM tidemark_mirror.cut' >>lags
  sleep 0.25
done
awk '/^tps/ { printf "%d changes/s, ", $3 * 100 }' pgbench.log
sort -n lags | awk '{ lag[NR] = $1 } END { printf "lag: median %s s, worst %s s, ", lag[int((NR + 1) / 2)], lag[NR] }'
echo "$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$load/status") MB, load average $(cut -d' ' -f1 /proc/loadavg)"
"$launcher" verify --config config.toml --target "$target"
