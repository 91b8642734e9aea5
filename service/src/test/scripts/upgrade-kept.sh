#!/usr/bin/env bash
# Upgrades a running pipeline of 0.6.0 or 0.7.0 that has kept the rows of partitions, under writes and by the
# manual's steps. It passes if a json sink and a keyed debezium one lose no row. It needs kcat and jq.
# The last argument is what on_drop = "keep" becomes for the debezium table.
#
#   upgrade-kept.sh OLD_LAUNCHER NEW_LAUNCHER POSTGRES_BIN FIRST_OF_THREE_FREE_PORTS delete|ignore
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") port=$4 on_drop=$5
[[ $on_drop =~ ^(delete|ignore)$ ]] || { echo 'the last argument must be delete or ignore'; exit 2; }
kafka=127.0.0.1:$((port + 1))
launcher=$new
source "$(dirname "$0")/postgres.sh" "$3" "$port"

# The on_drop of each root, if it has one.
configure() {
  cat <<END
name = "upgraded"
shards = 4
kafka = { bootstrap = "$kafka", embedded = true }
output = { format = "debezium", topic = "{root}" }
source = { url = "postgresql://capture@127.0.0.1:$port/postgres", include = ["public.*"] }
${1:+tables.\"public.plain\".on_drop = \"$1\"}
${2:+tables.\"public.keyed\".on_drop = \"$2\"}
END
  for leaf in {1..6}; do echo "tables.\"public.plain_$leaf\".format = \"json\""; done
} >config.toml

# Each root's rows are also in aside.history once their partition has gone.
sql <<END
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture;
CREATE SCHEMA aside; CREATE TABLE aside.history (root text, id int, v int);
END
for root in plain keyed; do
  sql -c "CREATE TABLE $root (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)"
  for leaf in {1..6}; do
    sql -c "CREATE TABLE ${root}_$leaf PARTITION OF $root FOR VALUES FROM (${leaf}00) TO ($((leaf + 1))00)"
  done
  sql -c "INSERT INTO $root SELECT id, 0 FROM generate_series(100, 699) id"
done

write() {
  until [[ -e rest ]]; do
    for root in plain keyed; do
      id=$((RANDOM % 200 + 500))
      echo "UPDATE $root SET v = v + 1 WHERE id % 50 = $((RANDOM % 50)); DELETE FROM $root WHERE id = $id;"
      echo "INSERT INTO $root VALUES ($((RANDOM % 200 + 500)), 0) ON CONFLICT DO NOTHING;"
    done
    sleep 0.02
  done | sql
}
start_writes() { rm -f rest; write & load=$!; }
stop_writes() { touch rest; wait "$load"; }

start() { "$1" up --config config.toml --dir run --nodes 2 --heap-mb 512 &>>up.log; }
live() { "$1" status --config config.toml --wait-live 120 | sed -n 1p; }

# The partition's number, and whether it is dropped or detached.
retire() {
  for root in plain keyed; do
    if [[ $2 == drop ]]; then ddl="DROP TABLE ${root}_$1"; else ddl="ALTER TABLE $root DETACH PARTITION ${root}_$1"; fi
    sql -c "LOCK $root; INSERT INTO aside.history SELECT '$root', * FROM ${root}_$1; $ddl"
  done
}

# Both sinks keep the rows that go with the origin "dropped", as the manual has a consumer do.
sink() {
  kcat -C -q -e -J -b "$kafka" -t "public.$1" | jq -rn --arg root "$1" '
    reduce (inputs | select(.payload) | {key, table: .headers[(.headers | index("table")) + 1]} + (.payload | fromjson)) as $r ({};
      if ($r.origin // $r.source.tidemark_origin) == "dropped" then .
      elif $root == "keyed" then .[""][$r.key] = $r.after
      elif $r.op == "truncate" then del(.[$r.table])
      else (if $r.before then .[$r.table][$r.before | tojson] -= $r.count else . end)
        | (if $r.after then .[$r.table][$r.after | tojson] += $r.count else . end) end)
    | .[] | to_entries[] | if $root == "keyed" then .value // empty else range(.value | fabs) as $_ | .key | fromjson end
    | "\(.id)|\(.v)"'
}

compare() {
  stop_writes
  "$new" verify --config config.toml | tail -n 1
  "$new" down --dir run --keep-broker >/dev/null
  for root in plain keyed; do
    sql -Atc "SELECT id, v FROM $root UNION ALL SELECT id, v FROM aside.history WHERE root = '$root'" -o rows
    sink "$root" | sort | diff <(sort rows) -
    echo "$1: the sink of $root has all $(wc -l <rows) rows"
  done
}
resume() { start_writes; start "$new"; live "$new"; }

generations() {
  kcat -C -q -e -b "$kafka" -t upgraded.progress |
    jq -rn '[inputs.lanes[]] | group_by(.table, .placement)[] | last | select(.state == "live") | "\(.table) \(.generation)"'
}

configure keep keep
"$old" check --config config.toml --sql | sql
start_writes
start "$old"
live "$old"
retire 1 drop
retire 2 detach
live "$old"
sleep 20 # A dropped table is forgotten at the second look.

# A drop in the stop is refused, until the old nodes have kept its rows.
"$old" down --dir run --keep-broker
retire 3 drop
configure '' "${on_drop#delete}"
[[ $("$new" upgrade --config config.toml 2>&1) == *public.plain_3*'add --yes'* ]]
configure keep keep
start "$old"
live "$old"

"$old" down --dir run --keep-broker
generations >before
"$old" down --dir run
configure '' "${on_drop#delete}"
"$new" upgrade --config config.toml --dir run
"$new" check --config config.toml --sql | sql
start "$new"
live "$new"
sleep 20
compare 'after the upgrade'
generations | diff before -
[[ -s before ]]

resume
"$new" resnapshot --config config.toml --all
live "$new"
compare 'after a repair'

resume
retire 4 drop
live "$new"
compare 'after a drop'
deletes=$(kcat -C -q -e -b "$kafka" -t public.keyed | grep -c '"tidemark_origin":"dropped"' || true)
if [[ $on_drop == ignore ]]; then ((deletes == 0)); else ((deletes == 100)); fi

resume
sql -c 'CREATE TABLE keyed_1 PARTITION OF keyed FOR VALUES FROM (700) TO (800)'
until [[ $("$new" status --config config.toml) == *'resnapshot --fresh'* ]]; do sleep 1; done
sql -c 'DROP TABLE keyed_1'
live "$new"
compare 'after a namesake'
