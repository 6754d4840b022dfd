# The office finds the meters that are not counted. It follows docs/runbooks.md.

say "The office starts. Meter $METERS has stopped after three readings"
export GRIDSUM_DATABASE=$PWD/utility/office.sqlite
gridsum key office utility/office.key &>/dev/null
start office gridsum office run --office-key utility/office.key --accept-one-disk \
    --listen 127.0.0.1:0 --admin-listen "127.0.0.1:${PORTS[13]}"
is_named() { gridsum office silent --for 2s --csv | grep "^$METERS,Harbour,stopped,$((first + 3)),"; }
eventually is_named
gridsum office silent --for 2s
gridsum office silent --csv | grep -Ev "^(meter|1|$METERS|100)," && fail "those meters are counted"
curl -fsS "$(url 13)/metrics" | grep -E '^gridsum_office_(counted|enrolled)_meters'
stop office
