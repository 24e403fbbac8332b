# Bug 9511: a secured node without its peers stopped KafkaJS for good

**A node that cannot serve a right token ends the SASL exchange, and only then closes the connection.**

- **Found by** an independent test of KafkaJS.
- **How it showed.** One node started 15 s before the others. All 12 consumers crashed with an authentication error, and never restarted.
- **Cause.** The node closed the connection during SaslAuthenticate, and KafkaJS takes any failure there for a wrong password. A full quota of connections did the same.
- **Fix.** If the node's last list of users has the token, it answers, and closes the connection unread. Any other token gets no answer, as before. To close before the handshake would have locked out root, and could not cover quotas.
- **Cost.** A node that is out of touch shows whether a token was right in its last list. It serves nothing on such a connection.
- **Tests.** `a_node_without_its_peers_closes_a_users_connection_only_after_the_exchange`, and KafkaJS in the Kafka stage.
