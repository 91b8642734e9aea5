#!/usr/bin/env bash
# Upgrades a database that Tidemark is set up in to PostgreSQL 18, with no node running, and passes
# if its tables with generated columns can be written at once. Run it as a user other than root.
# usage: pg-upgrade.sh TIDEMARK OLD_BIN NEW_BIN PORT [pg_upgrade's options]
set -euo pipefail
tidemark=$(realpath "$1") old=$2 new=$3 port=$4
shift 4
work=$(mktemp -d)
cd "$work"
trap '"$old/pg_ctl" -D old stop &>/dev/null || "$new/pg_ctl" -D new stop &>/dev/null; rm -rf "$work"' EXIT
sql() { "$new/psql" -qAtX -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$port" -U postgres "$@"; }
start() { "$1/pg_ctl" -s -w -D "$2" -l log -o "-p $port -k '' -c wal_level=logical" start; }

"$old/initdb" -N -k -D old -U postgres -A trust -E UTF8 --locale=C >/dev/null
"$new/initdb" -N -k -D new -U postgres -A trust -E UTF8 --locale=C >/dev/null
start "$old" old
sql <<'SQL'
CREATE TABLE ours (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED);
CREATE TABLE shared (LIKE ours INCLUDING ALL);
CREATE PUBLICATION theirs FOR TABLE shared;
SQL
cat >tidemark.toml <<TOML
name = "upgrade"
[kafka]
bootstrap = "127.0.0.1:$((port + 1))"
[source]
url = "postgresql://postgres@127.0.0.1:$port/postgres"
TOML
"$tidemark" check --sql --config tidemark.toml | sql >/dev/null
sql -c "SELECT tidemark_upgrade.publish(oid, true, true) FROM pg_class WHERE relname IN ('ours', 'shared')" >/dev/null
[[ $(sql -c "SELECT count(*) FROM pg_publication_rel") == 5 ]]
"$old/pg_ctl" -s -w -D old stop

"$new/pg_upgrade" -b "$old" -B "$new" -d old -D new -p "$port" -P "$port" -U postgres -N "$@" >/dev/null
start "$new" new
sql -c "UPDATE ours SET id = 1" -c "DELETE FROM ours" -c "UPDATE shared SET id = 1"
echo "the writes work"
