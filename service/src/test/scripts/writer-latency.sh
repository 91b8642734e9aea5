#!/bin/bash
# Measures what a copy does to the latency of pgbench's writers, with PostgreSQL and pgbench on cores
# of their own. Each round has a quiet stretch, in which Tidemark only follows, and then a copy.
#
# Usage: TIDEMARK_POSTGRES_BIN=/usr/lib/postgresql/18/bin writer-latency.sh SOURCE_CORES OTHER_CORES
set -euo pipefail
source_cores=$1 other_cores=$2
rows=${ROWS:-20000000} rate=${RATE:-3000} rounds=${ROUNDS:-4} quiet_seconds=${QUIET_SECONDS:-10}
tidemark=$(cd "$(dirname "$0")/../../../.." && pwd)/tidemark
home=$(mktemp -d)
# The broker must not share the source's disk.
cluster=$(mktemp -d -p /dev/shm)
export PGDATA=$home/data PGHOST=127.0.0.1 PGPORT=${PORT:-25433} PGUSER=postgres
as_server=()
if ((EUID == 0)); then
  chown 65534 "$home"
  as_server=(setpriv --reuid=65534 --regid=65534 --clear-groups)
fi
cd "$home"

server() { taskset -c "$source_cores" "${as_server[@]}" "$TIDEMARK_POSTGRES_BIN/$1" "${@:2}"; }
sql() { server psql -qAt -v ON_ERROR_STOP=1 "$@"; }
run() { taskset -c "$other_cores" "$tidemark" "$@"; }
clean_up() {
  run down --dir "$cluster" >/dev/null || true
  server pg_ctl stop -m immediate >/dev/null || true
  rm -rf "$home" "$cluster"
}
trap clean_up EXIT

server initdb -U postgres -A trust -E UTF8 --no-locale --no-sync >/dev/null
cat >>"$PGDATA/postgresql.conf" <<END
port = $PGPORT
unix_socket_directories = ''
wal_level = logical
max_slot_wal_keep_size = 20GB
max_wal_size = 20GB
checkpoint_timeout = 1h
shared_buffers = 2GB
END
server pg_ctl start -l server.log >/dev/null
server pgbench --initialize --quiet --scale=20 2>/dev/null
sql <<END
CREATE SCHEMA hidden;
CREATE TABLE hidden.big AS
SELECT id, id % 997 AS depot, now() AS at, id * 0.01 AS fee, md5(id::text) AS code,
  lpad(id::text, 100, '0') AS note
FROM (SELECT generate_series(1, $rows) AS id) ids;
ALTER TABLE hidden.big ADD PRIMARY KEY (id), REPLICA IDENTITY FULL;
VACUUM (FREEZE, ANALYZE);
END
cat >config.toml <<END
name = "latency"
source.url = "postgresql://postgres@127.0.0.1:$PGPORT/postgres"
source.include = ["public.*"]
${SETTING:-}
kafka.bootstrap = "127.0.0.1:$((PGPORT + 1))"
kafka.embedded = true
END
run check --config config.toml --sql | sql >/dev/null 2>&1
sql -c CHECKPOINT
sync -f "$PGDATA"
run up --config config.toml --dir "$cluster" >/dev/null
run status --config config.toml --wait-live 120 >/dev/null

# Prints when the first read of the table began and when the last one ended.
watch_reads() {
  sql 2>&1 <<END | sed 's/^.*INFO: *//'
DO \$\$ DECLARE first timestamptz; last timestamptz; BEGIN
  WHILE coalesce(clock_timestamp() - last < interval '3s', true) LOOP
    IF EXISTS (SELECT FROM pg_locks WHERE relation = '$1'::regclass AND mode = 'AccessShareLock') THEN
      last := clock_timestamp();
      first := coalesce(first, last);
    END IF;
    PERFORM pg_sleep(0.1);
    COMMIT;
  END LOOP;
  RAISE INFO '% %', extract(epoch FROM first), extract(epoch FROM last);
END \$\$
END
}

server pgbench --no-vacuum --client=16 --jobs=2 --protocol=prepared --rate="$rate" --time=3600 --log \
  >/dev/null 2>&1 &
# The first transactions log whole pages, and the nodes compile their code.
sleep 15
table=hidden.big
for round in $(seq "$rounds"); do
  began=$(date +%s.%N)
  sleep "$quiet_seconds"
  echo "$round quiet $began $(date +%s.%N)" >>stretches
  # Under a new name, it is a new table.
  sql -c "ALTER TABLE $table RENAME TO big$round" -c "ALTER TABLE ${table%.*}.big$round SET SCHEMA public"
  table=public.big$round
  echo "$round copy $(watch_reads "$table")" >>stretches
  run status --config config.toml --wait-live 600 >/dev/null
done
sql -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pgbench'" >/dev/null
wait || true

# Under --rate, a latency counts from when the transaction was due.
report() {
  awk -v round="$1" -v kind="$2" '
    FILENAME == "stretches" { if ($2 == kind && (round == "all" || $1 == round)) until[$3] = $4; next }
    { for (from in until) if ($5 + $6 / 1e6 >= from + 0 && $5 + $6 / 1e6 < until[from]) print $3 }' \
    stretches pgbench_log.* | sort -n | awk -v name="$1 $2" '{ micros[NR] = $1 } END {
      printf "%-9s %7d transactions, p50 %5d us, p99 %5d us", name, NR, micros[int(NR / 2)], micros[int(NR * 0.99)] }'
}
while read -r round kind from until; do
  report "$round" "$kind"
  awk "BEGIN { if (\"$kind\" == \"copy\") printf \", %d rows/s\", $rows / ($until - $from); print \"\" }"
done <stretches
for kind in quiet copy; do report all $kind && echo; done
