#!/usr/bin/env bash
# Upgrades, and then promotes a standby that lacks a kept table which the old release has captured.
# It passes if Tidemark asks, and the answers delete that table's rows and keep those of a real drop. It needs kcat.
# The table is "live" at the upgrade, or the old release has "forgotten" it after a drop.
#
#   upgrade-failover.sh OLD_LAUNCHER NEW_LAUNCHER POSTGRES_BIN FIRST_OF_THREE_FREE_PORTS live|forgotten
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") port=$4 case=$5
[[ $case =~ ^(live|forgotten)$ ]] || { echo 'the last argument must be live or forgotten'; exit 2; }
kafka=127.0.0.1:$((port + 1))
launcher=$new
source "$(dirname "$0")/postgres.sh" "$3" "$port"

cat >config.toml <<END
name = "upgraded"
shards = 2
kafka = { bootstrap = "$kafka", embedded = true }
output.format = "debezium"
output.tombstones = true
tables."public.*".on_drop = "keep"
source.url = "postgresql://capture@127.0.0.1:$port/postgres"
END

up() { "$1" up --config config.toml --dir run --nodes 1 --heap-mb 512; }
status() { "$1" status --config config.toml "${@:2}" 2>&1 || true; }
says() { [[ $(status "${@:2}") =~ $1 ]]; }
omits() { ! says "$@"; }
await() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "it never came true: $*"; status "$new"; exit 1; }
    sleep 1
  done
}
# A table leaves the status as it retires, some seconds before this.
is_forgotten() {
  [[ $(kcat -C -q -e -b "$kafka" -t upgraded.schemas) =~ public.undone[[:print:]]*last_report ]]
}
# As a sink that goes by key has them.
rows() {
  kcat -C -q -e -b "$kafka" -t "upgraded.public.$1" -f '%k %S\n' |
    awk '{ size[$1] = $2 } END { for (key in size) held += size[key] > 0; print held + 0 }'
}

sql -c 'CREATE TABLE stays (id int PRIMARY KEY)' -c 'CREATE TABLE dropped (id int PRIMARY KEY)' \
  -c 'INSERT INTO dropped SELECT generate_series(1, 3)'
"$old" check --config config.toml --sql | sql
up "$old"
"$old" status --config config.toml --wait-live 120 >/dev/null
if [[ $case == forgotten ]]; then sql -c 'DROP TABLE dropped'; fi
"${as_server[@]}" "$postgres/pg_basebackup" -d "$admin" -D standby -c fast -N
sql -c 'CREATE TABLE undone (id int PRIMARY KEY); GRANT SELECT ON undone TO capture;
  ALTER TABLE undone REPLICA IDENTITY FULL' \
  -c 'INSERT INTO undone SELECT generate_series(1, 5)'
await says public.undone "$old" --json
"$old" status --config config.toml --wait-live 120 >/dev/null
if [[ $case == forgotten ]]; then
  sql -c 'DROP TABLE undone'
  await is_forgotten
fi

"$old" down --dir run --keep-broker
"$new" upgrade --config config.toml
"$new" check --config config.toml --sql | sql
up "$new"
"$new" status --config config.toml --wait-live 120 >/dev/null
"$new" down --dir run --keep-broker
[[ $(rows undone) == 5 ]]

"${as_server[@]}" "$postgres/pg_ctl" stop -D data -m immediate >/dev/null
rm -r data
mv standby data
touch data/standby.signal
"${as_server[@]}" "$postgres/pg_ctl" start -D data -l postgres.log >/dev/null
"${as_server[@]}" "$postgres/pg_ctl" promote -D data >/dev/null
"$new" check --config config.toml --sql | sql
up "$new"
if [[ $case == forgotten ]]; then
  await says 'a failover may have undone a table' "$new"
  "$new" new-epoch --config config.toml --yes
  await says 'public.dropped[[:print:]]*--keep-rows' "$new"
  "$new" resnapshot --config config.toml --keep-rows public.dropped
fi
await says 'public.undone[[:print:]]*--keep-rows' "$new"
"$new" resnapshot --config config.toml --delete-rows public.undone
await omits public.undone "$new" --json
"$new" status --config config.toml --wait-live 120 | sed -n 1p
"$new" verify --config config.toml
"$new" down --dir run --keep-broker
echo "downstream, undone has $(rows undone) rows and dropped has $(rows dropped)"
[[ $(rows undone) == 0 && $(rows dropped) == 3 ]]
