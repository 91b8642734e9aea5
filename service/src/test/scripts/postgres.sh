# Sourced with a bin folder and a port. Starts a server in a new working folder, and defines sql.
# At the exit it stops that, the process $load, and what $launcher has started in the folder run.
postgres=$(realpath "$1")
admin=postgresql://postgres@127.0.0.1:$2/postgres
work=$(mktemp -d)
cd "$work"

as_server=()
if ((EUID == 0)); then
  as_server=(setpriv --reuid=65534 --regid=65534 --clear-groups)
  chown 65534 .
fi
sql() { "$postgres/psql" -Xq -v ON_ERROR_STOP=1 "$admin" "$@" >/dev/null; }

finish() {
  result=$?
  kill "${load:-}" 2>/dev/null || true
  "$launcher" down --dir run >/dev/null
  "${as_server[@]}" "$postgres/pg_ctl" stop -D data -m immediate >/dev/null
  if ((result == 0)); then rm -rf "$work"; else echo "failed; see $work"; fi
}
trap finish EXIT

"${as_server[@]}" "$postgres/initdb" -D data -U postgres -A trust -E UTF8 --no-locale -N >/dev/null
cat >>data/postgresql.conf <<END
port = $2
unix_socket_directories = ''
wal_level = logical
max_slot_wal_keep_size = 4GB
END
"${as_server[@]}" "$postgres/pg_ctl" start -D data -l postgres.log >/dev/null
sql -c 'CREATE ROLE capture LOGIN REPLICATION'
