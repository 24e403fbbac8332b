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
cargo fetch -q; (cd ../start; cargo fetch -q)
for what; do ( $what > "/tmp/$what.log" 2>&1; echo "$what $? ${SECONDS}s $(tail -c 300 "/tmp/$what.log")" ) & done; wait
