#!/usr/bin/env bash
# Upgrades a pipeline on PostgreSQL under writes and in mid-copy or mid-repair, by the manual's steps.
# It passes if the output is exact and the upgrade started no table again. It needs kcat.
# With STOP=kill the old nodes are killed, and so is a first run of the upgrade. EXTRA is added to [output].
#
#   upgrade.sh OLD_LAUNCHER NEW_LAUNCHER POSTGRES_BIN FIRST_OF_THREE_FREE_PORTS [FORMAT [copy|repair]]
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") port=$4 format=${5:-json}
kafka=127.0.0.1:$((port + 1))
case ${6:-copy} in
  copy) during=copying ;;
  repair) during=repairing ;;
  *) echo 'the last argument must be copy or repair'; exit 2 ;;
esac
launcher=$new
source "$(dirname "$0")/postgres.sh" "$3" "$port"

# Of each table that has started, by its last report. kcat finds no end while nodes write.
generations() {
  kcat -C -q -e -b "$kafka" -t upgraded.progress |
    grep -oE '"table":"[^"]*"|"generation":[0-9]+' | paste - - | tac | sort -suk 1,1 | grep -v ':0$'
}

tables=(--url "$admin" --tables 40 --rows 200000 --hard-cases 0.05)
"$new" load "${tables[@]}" --rate 0 &>load.log

cat >config.toml <<END
name = "upgraded"
kafka = { bootstrap = "$kafka", embedded = true }
[output]
format = "$format"
${EXTRA:-}
[source]
url = "postgresql://capture@127.0.0.1:$port/postgres"
END
"$old" check --config config.toml --sql | sql
"$new" load "${tables[@]}" --rate 1000 --seed 2 &>load.log &
load=$!
if [[ $during == repairing ]]; then
  "$old" up --config config.toml --dir run --nodes 2 --heap-mb 512
  "$old" status --config config.toml --wait-live 600 | sed -n 1p
  "$old" down --dir run --keep-broker
fi
echo 'max_read_mb_s = 1' >>config.toml
"$old" up --config config.toml --dir run --nodes 2 --heap-mb 512
if [[ $during == repairing ]]; then
  "$old" resnapshot --config config.toml --all
  until [[ $("$old" status --config config.toml) == *repairing* ]]; do sleep 1; done
fi
until state=$("$old" status --config config.toml | grep -E '\([0-9]{2} live' | grep -v pending); do
  sleep 1
done
echo "$state"
[[ $state == *$during* ]] || { echo "no table was $during when the upgrade could begin"; exit 1; }

if [[ ${STOP:-} == kill ]]; then
  for node in run/node-*.pid; do kill -9 "$(grep -oE '[0-9]+' "$node" | head -n 1)"; done
fi
"$old" down --dir run --keep-broker
generations >before
"$old" down --dir run
sed -i /^transactions/d config.toml
if [[ ${STOP:-} == kill ]]; then
  "$new" upgrade --config config.toml --dir run &
  until kcat -C -q -e -b "$kafka" -t upgraded._catalog -o -1 2>/dev/null | head -c 1 | grep -q $'\x07'; do :; done
  kill -9 $! || true
fi
"$new" upgrade --config config.toml --dir run
"$new" check --config config.toml --sql | sql
"$new" check --config config.toml
sed -i /max_read_mb_s/d config.toml
"$new" up --config config.toml --dir run --nodes 2 --heap-mb 512
"$new" status --config config.toml --wait-live 600 | sed -n 1p
"$new" verify --config config.toml

"$new" down --dir run --keep-broker
generations >after
echo "$(wc -l <before) tables had started, and $(comm -23 before after | wc -l) were started again"
[[ -s before ]] && cmp before after
