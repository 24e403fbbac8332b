#!/bin/bash
# build.sh WHAT...: builds side by side into /tmp/bin, from ../start (old) and this checkout.
cd "$(dirname "$0")/.."; new=$PWD; mkdir -p /tmp/bin /tmp/jars; export CARGO_PROFILE_RELEASE_DEBUG=false
release() { # checkout, name, name of the puts
  cd "$1"; cp "$new/lab/puts.rs" crates/io/client/examples/
  cargo build -q --release --keep-going -p kore-cli -p kore-client --bins --example puts
  cp target/release/kore "/tmp/bin/$2"; cp target/release/examples/puts "/tmp/bin/puts-$3"
}
old() { release ../start old old; }
plain() { release . plain new; }
guided() { cargo xtask dist && cp target/dist/kore /tmp/bin/guided; }
jars() { mvn -q -f compare/kafka/pom.xml dependency:copy-dependencies -DincludeArtifactIds=kafka-clients,slf4j-api -DoutputDirectory=/tmp/jars && javac -cp '/tmp/jars/*' -d /tmp/jars lab/Produce.java; }
baseline() { cd /tmp/baseline && cargo build -q --release --bin kore && cp target/release/kore /tmp/bin/baseline; }
postgres() { cd compare && go build -o /tmp/bin/compare . && ls -d /usr/lib/postgresql/*/bin/initdb; }
stolen() { awk 'NR == 1 { print int($9 / 100) }' /proc/stat; }
[ -d baseline ] && mv baseline /tmp/
cargo fetch -q; (cd ../start; cargo fetch -q)
for what; do ( [ "$what" = guided ] || renice -n 15 -p $BASHPID > /dev/null; $what > "/tmp/$what.log" 2>&1; echo "$what $? ${SECONDS}s $(tail -c 300 "/tmp/$what.log")" ) & done
# A host that takes two cores' worth in the first minute is no place to measure.
before=$(stolen); sleep 60; lost=$(( $(stolen) - before )); echo "stolen in a minute: $lost s"
[ "$lost" -gt "${STOLEN_MAX:-120}" ] && exit 1
wait
