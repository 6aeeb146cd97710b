#!/usr/bin/env bash
# Writes dbf60de5-killed.zip into the working directory. The argument is bin/seatlog of release 0.5.0.
set -euo pipefail

seatlog=$1
output_file=$PWD/dbf60de5-killed.zip
names=(sydney tokyo frankfurt)
cd "$(mktemp -d)"
export SEATLOG_CONFIG=$PWD/cluster.toml
printf '%s\n' "cluster_id = \"$(</proc/sys/kernel/random/uuid)\"" \
  'seat_count = 1000' 'catalog_seats = 1000' 'feed_retention_days = 36500' 'warmup_ms = 0' >cluster.toml
for index in 0 1 2; do
  printf '[[replicas]]\nname = "%s"\nhost = "127.0.0.1"\npeer_port = 720%s\ngrpc_port = 710%s\nhttp_port = 700%s\n' \
    "${names[index]}" "$index" "$index" "$index" >>cluster.toml
done
process_ids=()
for name in "${names[@]}"; do
  "$seatlog" init --config . --name "$name" --data-dir "$name"
  "$seatlog" server --config . --name "$name" --data-dir "$name" 2>/dev/null &
  process_ids+=($!)
done
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true' EXIT
"$seatlog" status --wait 2m

sell_cart() {
  "$seatlog" cart hold "$1" --owner 42 "${@:3}"
  "$seatlog" cart purchase "$1" --owner 42 --events "$2"
}
sell_seat() {
  "$seatlog" hold "$1" --owner 42
  "$seatlog" purchase "$1" --owner 42
}

"$seatlog" event create 7 seated:20:10 general:50 --ticket-limit 20
"$seatlog" event create 8 seated:20:10
"$seatlog" event create 9 general:50
sell_cart 1 7 7:0:2 7:1:1
sell_seat 1
"$seatlog" backup first.backup
"$seatlog" capacity --config . seat_count=2000
sell_seat 1500
# Cluster version 2 has other results for a transfer after a scan, and for an exchange after a cancellation.
sell_cart 2 7,8 7:0:2 8:0:2
"$seatlog" cart scan 2 --owner 42 --events 7,8 --event 7
"$seatlog" cart transfer 2 --owner 42 --events 7,8 --new-owner 43 --if-version 3
sell_cart 3 8,9 8:0:1 9:0:1
"$seatlog" event cancel 9 --if-version 1
sleep 3
"$seatlog" backup-feed archive
"$seatlog" watch --from oldest --successful --json --duration 3s >changes.jsonl
# Only the logs have these commands.
sell_cart 4 8 8:0:3
"$seatlog" cart exchange 3 --owner 42 --events 8,9 --if-version 2 8:0:1@15 || (($? == 3))
kill -9 "${process_ids[@]}"
wait
rm ./*/pid ./*/marker-location
rm -f "$output_file"
python3 -m zipfile -c "$output_file" ./*
