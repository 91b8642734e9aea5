#!/usr/bin/env bash
# Saves the topics of a small pipeline of an earlier release, whose nodes are killed under writes and
# in mid-copy, and the records that the same release then goes on to write. UpgradeIT reads both.
# In 0.6.0 and 0.7.0 it has partitions that have left their rows, and one in each format that goes in the stop.
# The rest of the journal, which has the marks that retire those, is saved too.
#
#   save-release.sh LAUNCHER POSTGRES_BIN FIRST_OF_TWO_FREE_PORTS FOLDER
set -euo pipefail
old=$(realpath "$1") port=$3 saved=$(realpath -m "$4")
source "$(dirname "$0")/postgres.sh" "$2" "$port"
kafka=127.0.0.1:$((port + 1))
launcher=$old
version=$("$old" --version | grep -oE '[0-9]+\.[0-9]+' | head -n 1)

record='%t %p %o %K %S %h\n%k%s'
dump() {
  for topic in $(kcat -L -b "$kafka" | grep -oP 'topic "\K[^"]+' | grep -E "$1" | sort); do
    kcat -C -q -e -b "$kafka" -t "$topic" -f "$record"
  done | gzip -9n
}

cat >config.toml <<END
name = "saved"
shards = 2
kafka = { bootstrap = "$kafka", embedded = true }
source.url = "postgresql://capture@127.0.0.1:$port/postgres"
[tables."public.keyed"]
format = "debezium"
[tables."public.bits"]
format = "debezium"
[tables."public.times"]
format = "debezium"
[tables."public.packed"]
format = "arrow"
[tables."public.spread"]
partitions = 2
END
if [[ $version > 0.3 && $version < 0.8 ]]; then printf '[tables."public.kept"]\non_drop = "keep"\n' >>config.toml; fi
roots=()
if [[ $version > 0.5 && $version < 0.8 ]]; then roots=(json debezium); fi
for root in "${roots[@]}"; do
  printf '[tables."public.%s"]\ntopic = "saved.{root}"\non_drop = "keep"\n' "${root}_log" >>config.toml
  sql -c "CREATE TABLE ${root}_log (id int PRIMARY KEY) PARTITION BY RANGE (id)"
  from=0
  for leaf in dropped detached stopped live; do
    printf '[tables."public.%s"]\nformat = "%s"\n' "${root}_$leaf" "$root" >>config.toml
    sql -c "CREATE TABLE ${root}_$leaf PARTITION OF ${root}_log FOR VALUES FROM ($from) TO ($((from += 3)))"
  done
  sql -c "INSERT INTO ${root}_log SELECT generate_series(0, 11)"
done
for table in keyed packed spread kept; do
  sql -c "CREATE TABLE $table (id int PRIMARY KEY, n int); INSERT INTO $table SELECT n, 0 FROM generate_series(1, 9) n"
done
sql -c "CREATE TABLE bits (id varbit PRIMARY KEY); INSERT INTO bits VALUES ('1'), ('01');
        CREATE TABLE times (id timestamp PRIMARY KEY); INSERT INTO times VALUES ('2020-01-01');
        CREATE TABLE twins (n int); INSERT INTO twins SELECT n % 2 FROM generate_series(1, 9) n"
"$old" check --config config.toml --sql | sql
"$old" up --config config.toml --dir run --nodes 2 --heap-mb 256
"$old" status --config config.toml --wait-live 120 >/dev/null
sql -c 'DROP TABLE kept'
for root in "${roots[@]}"; do
  sql -c "DROP TABLE ${root}_dropped; ALTER TABLE ${root}_log DETACH PARTITION ${root}_detached"
done
"$old" status --config config.toml --wait-live 120 >/dev/null
"$old" pause --config config.toml
sql -c 'CREATE TABLE late (id int PRIMARY KEY, n int); ALTER TABLE late REPLICA IDENTITY FULL;
        GRANT SELECT ON late TO capture; INSERT INTO late VALUES (1, 0)'
sleep 20 # A dropped table is forgotten at the second look.

sql -c "DO \$\$ BEGIN FOR turn IN 1..200 LOOP
          UPDATE keyed SET id = id + 9 WHERE id = turn; UPDATE packed SET n = turn WHERE id < 3;
          UPDATE spread SET n = turn WHERE id = turn % 9 + 1; INSERT INTO twins VALUES (turn % 2);
          UPDATE late SET n = turn; COMMIT; PERFORM pg_sleep(0.02);
        END LOOP; END \$\$" &
load=$!
sleep 2.5
# The node that is not the relay stops first, so the journal goes on beyond its last commit.
relay=$(grep -l 'relay' run/node-*.log | head -n 1)
for node in run/node-*.pid; do [[ $node == "${relay%.log}.pid" ]] || kill -9 "$(head -n 1 "$node")"; done
sleep 0.3
kill -9 "$(head -n 1 "${relay%.log}.pid")"
wait "$load"
mkdir -p "$saved"
dump '^saved\.(_(catalog|checkpoints|journal|staging|windows)$|[^_])' >"$saved/stopped.gz"

for root in "${roots[@]}"; do sql -c "DROP TABLE ${root}_stopped"; done
kcat -C -q -u -b "$kafka" -t saved._journal -f "$record" >journal &
load=$!
"$old" up --config config.toml --dir run --nodes 2 --heap-mb 256
sleep 10
"$old" down --dir run --keep-broker
dump '^saved\.(public|early)' >"$saved/continued.gz"
if ((${#roots[@]})); then gzip -9n <journal >"$saved/journal.gz"; fi
