#!/usr/bin/env bash
# Upgrades a pipeline on PostgreSQL under writes and in mid-copy, by the changelog's steps.
# It passes if the output is exact and no table was started a second time. It needs kcat.
#
#   upgrade.sh OLD_LAUNCHER NEW_LAUNCHER POSTGRES_BIN FIRST_OF_THREE_FREE_PORTS [FORMAT]
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") postgres=$(realpath "$3") port=$4 format=${5:-json}
kafka=127.0.0.1:$((port + 1))
work=$(mktemp -d)
cd "$work"

as_server=()
if ((EUID == 0)); then
  as_server=(setpriv --reuid=65534 --regid=65534 --clear-groups)
  chown 65534 .
fi
admin=postgresql://postgres@127.0.0.1:$port/postgres
sql() { "$postgres/psql" -Xq -v ON_ERROR_STOP=1 "$admin" "$@" >/dev/null; }

finish() {
  result=$?
  kill "${load:-}" 2>/dev/null || true
  "$new" down --dir run >/dev/null
  "${as_server[@]}" "$postgres/pg_ctl" stop -D data -m immediate >/dev/null
  if ((result == 0)); then rm -rf "$work"; else echo "failed; see $work"; fi
}
trap finish EXIT

"${as_server[@]}" "$postgres/initdb" -D data -U postgres -A trust -E UTF8 --no-locale -N >/dev/null
cat >>data/postgresql.conf <<END
port = $port
unix_socket_directories = ''
wal_level = logical
max_slot_wal_keep_size = 4GB
END
"${as_server[@]}" "$postgres/pg_ctl" start -D data -l postgres.log >/dev/null
sql -c 'CREATE ROLE capture LOGIN REPLICATION'
tables=(--url "$admin" --tables 40 --rows 200000 --hard-cases 0.05)
"$new" load "${tables[@]}" --rate 0 &>load.log

cat >config.toml <<END
name = "upgraded"
kafka = { bootstrap = "$kafka", embedded = true }
output.format = "$format"
[source]
url = "postgresql://capture@127.0.0.1:$port/postgres"
max_read_mb_s = 1
END
"$old" check --config config.toml --sql | sql
"$new" load "${tables[@]}" --rate 1000 --seed 2 &>load.log &
load=$!
"$old" up --config config.toml --dir run --nodes 2 --heap-mb 512
until state=$("$old" status --config config.toml | grep -E '\([0-9]{2} live'); do sleep 1; done
echo "$state"
[[ $state == *copying* ]] || { echo 'the copy ended before the upgrade could begin'; exit 1; }

"$old" down --dir run --keep-broker
"$new" check --config config.toml --sql | sql
"$new" check --config config.toml
sed -i /max_read_mb_s/d config.toml
"$new" up --config config.toml --dir run --nodes 2 --heap-mb 512
"$new" status --config config.toml --wait-live 600 | sed -n 1p
"$new" verify --config config.toml

# kcat finds no end in a topic that is being written to.
"$new" down --dir run --keep-broker
starts=$(kcat -C -q -e -b "$kafka" -t upgraded.progress |
  grep -oE '"table":"[^"]*"|"generation":[0-9]+' | paste - - | grep -v ':0$' | sort -u | cut -f 1)
echo "$(uniq <<<"$starts" | wc -l) tables, $(wc -l <<<"$starts") starts"
[[ -n $starts && -z $(uniq -d <<<"$starts") ]]
