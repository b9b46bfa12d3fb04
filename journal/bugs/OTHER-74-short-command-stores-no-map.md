# OTHER-74: a short command did not store the map that it had learned

Open. In one CI run at `8f37ff57`, the script of LOSS-34 ran `fs ls -l /` with a `topology.toml` from before `add-shards`. The command listed directories of all nine shards
and ended after 0.1 s, but the file was unchanged. Three other runs had stored the map.

A closing client waits up to 1 s for that write, so this one either never began it or exited without closing. Neither was traced. The file is only a cache, and the next client learns the map again.
