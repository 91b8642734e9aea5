#!/usr/bin/env bash
# Upgrades debezium partitions in their roots' topics, and compares a sink that goes by key with each root. It needs kcat.
# "keys" is for 0.5.0 and later: keys that have passed between partitions, and keys that only the partitions have.
# "apart" is for 0.4.0: keys in several Kafka partitions, which stop their tables until they get another topic.
#
#   upgrade-partitions.sh OLD_LAUNCHER NEW_LAUNCHER POSTGRES_BIN FIRST_OF_THREE_FREE_PORTS keys|apart
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") port=$4 case=$5
[[ $case =~ ^(keys|apart)$ ]] || { echo 'the last argument must be keys or apart'; exit 2; }
kafka=127.0.0.1:$((port + 1))
launcher=$new
version=$("$old" --version | grep -oE '[0-9]+\.[0-9]+' | head -n 1)
source "$(dirname "$0")/postgres.sh" "$3" "$port"

cat >config.toml <<END
name = "upgraded"
shards = 4
kafka = { bootstrap = "$kafka", embedded = true }
output = { format = "debezium", topic = "{root}" }
source.url = "postgresql://capture@127.0.0.1:$port/postgres"
END

sql -c 'ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture'

partitioned() {
  sql <<END
CREATE TABLE $1 (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
CREATE TABLE $2_1 PARTITION OF $1 FOR VALUES FROM (0) TO (100);
CREATE TABLE $2_2 PARTITION OF $1 FOR VALUES FROM (100) TO (200);
INSERT INTO $1 SELECT i, '$2' || i FROM generate_series(90, 109) i;
END
}

start() { "$1" up --config config.toml --dir run --nodes 1 --heap-mb 512; }
live() { "$1" status --config config.toml --wait-live 120 | sed -n 1p; }
begin() { "$old" check --config config.toml --sql | sql; start "$old"; live "$old"; }

# The upgrade refuses DDL that no checkpoint has.
stop_old() { sleep 10; "$old" down --dir run; }

upgrade() {
  "$new" upgrade --config config.toml --dir run "$@"
  "$new" check --config config.toml --sql | sql
  start "$new"
}

# The topic, and the table that its sink must equal.
compare() {
  kcat -C -q -e -b "$kafka" -t "$1" -f '%k\t%p\t%s\n' | awk -F '\t' '
    $1 in partition && partition[$1] != $2 { print "in two partitions: " $1 }
    { partition[$1] = $2; delete row[$1] }
    sub(/.*"after":\{[^}]*"v":"/, "", $3) || sub(/.*"after":\{"id":\{[^}]*\},"v":"/, "", $3) { sub(/".*/, "", $3); row[$1] = $3 }
    END { for (key in row) print row[key] }' | sort >sink
  sql -Atc "SELECT v FROM $2" -o rows
  sort rows | diff - sink
  [[ -s sink ]]
  echo "$1 has the $(wc -l <sink) rows of $2"
}

keys() {
  printf 'tables."public.%s".on_drop = "keep"\n' kept spared >>config.toml
  for root in detached renamed merged calm kept busy robbed spared; do partitioned $root $root; done
  sql <<END
CREATE TABLE passing (id int);
CREATE TABLE leafy (id int, v text, p int) PARTITION BY LIST (p);
CREATE TABLE leafy_1 PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN (1);
CREATE TABLE leafy_2 PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN (2);
INSERT INTO leafy VALUES (1, 'a', 1), (2, 'b', 1), (2, 'c', 2);
END
  begin
  sql <<END
ALTER TABLE detached DETACH PARTITION detached_1;
CREATE TABLE detached_3 PARTITION OF detached FOR VALUES FROM (0) TO (100);
INSERT INTO detached SELECT i, 'new' || i FROM generate_series(93, 99) i;
ALTER TABLE renamed RENAME TO former;
END
  partitioned renamed successor
  for root in robbed spared; do
    sql <<END
ALTER TABLE $root DETACH PARTITION ${root}_1;
CREATE TABLE ${root}_3 PARTITION OF $root FOR VALUES FROM (0) TO (100);
INSERT INTO $root SELECT i, 'new' || i FROM generate_series(90, 99) i;
END
    live "$old"
    sql -c "DELETE FROM ${root}_1 WHERE id = 98; UPDATE ${root}_1 SET v = 'archived' WHERE id = 97"
  done
  live "$old"
  stop_old
  sql <<END
BEGIN;
ALTER TABLE merged DETACH PARTITION merged_1; ALTER TABLE merged DETACH PARTITION merged_2;
INSERT INTO merged_1 SELECT * FROM merged_2; DROP TABLE merged_2;
ALTER TABLE merged ATTACH PARTITION merged_1 FOR VALUES FROM (0) TO (200);
COMMIT;
DELETE FROM detached_1 WHERE id > 95;
ALTER TABLE kept DETACH PARTITION kept_1;
DELETE FROM kept_1 WHERE id > 95; TRUNCATE kept_1;
UPDATE busy SET v = 'changed' WHERE id = 95;
CREATE TABLE fleeting (id int); INSERT INTO fleeting VALUES (1); DROP TABLE fleeting;
BEGIN;
ALTER TABLE passing RENAME TO busy_3; INSERT INTO busy_3 VALUES (1); DROP TABLE busy_3;
CREATE TABLE busy_3 PARTITION OF busy FOR VALUES FROM (200) TO (300);
COMMIT;
END
  sql -Atc "SELECT pg_current_wal_lsn() - '0/0'" -o dropped
  sed -i /on_drop/d config.toml
  refusal=$("$new" upgrade --config config.toml --dir run 2>&1 || true)
  [[ $refusal == *kept_1*'add --yes'* && ($version > 0.5 || $refusal == *spared_3*) ]]
  upgrade --yes
  live "$new"
  echo "INSERT INTO leafy VALUES (1, 'd', 2); DELETE FROM leafy WHERE v = 'd'; INSERT INTO calm VALUES (1, 'e')" | sql
  live "$new"
  for table in detached detached_1 renamed former merged calm busy leafy robbed spared kept; do compare public.$table $table; done
  [[ $(kcat -C -q -e -b "$kafka" -t public.calm | wc -l) == 21 ]]
  kcat -C -q -e -b "$kafka" -t public.calm | grep '"v":"e".*"op":"c"' >/dev/null
  # Later triggers announce every table, so none can have come and gone unseen.
  if [[ $version > 0.5 ]]; then return; fi
  gap=$(kcat -C -q -b "$kafka" -t upgraded.progress -o end -c 1 | sed -E 's/"lanes":\[.*\]//; s/.*"gap":\{"from":0,"to":([0-9]+).*/\1/')
  ((gap > $(<dropped)))
}

apart() {
  partitioned spread spread
  echo "CREATE TABLE rates (id numeric PRIMARY KEY, v text); INSERT INTO rates SELECT i, i FROM generate_series(1, 20) i" | sql
  echo 'tables."public.rates".partitions = 2' >>config.toml
  begin
  stop_old
  upgrade --yes
  until [[ $("$new" status --config config.toml | grep -c 'set another topic') -ge 3 ]]; do sleep 1; done
  "$new" down --dir run --keep-broker
  printf 'tables."public.%s".topic = "fresh.%s"\n' spread spread rates rates >>config.toml
  start "$new"
  until [[ $("$new" status --config config.toml) != *'set another topic'* ]]; do sleep 1; done
  live "$new"
  sql <<END
UPDATE rates SET id = id + 0.00;
DROP TABLE spread_1; CREATE TABLE spread_3 PARTITION OF spread FOR VALUES FROM (0) TO (100);
INSERT INTO spread VALUES (99, 'new');
END
  live "$new"
  for table in spread rates; do compare fresh.$table $table; done
}

"$case"
"$new" verify --config config.toml
