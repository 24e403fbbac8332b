package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.kore.proto.v1.ClusterDescription;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RouterTest {
  @Test
  void refreshAsksSuspectedLeaderThatIsLeavingItsPartition() {
    var description = ClusterDescription.newBuilder().setNode(2);
    description.getMapBuilder().addMembersBuilder().setNode(1);
    description.getMapBuilder().addMembersBuilder().setNode(2);
    description.getMapBuilder().addPartitionsBuilder().addReplicas(2);
    description.addLeadersBuilder().setPartition(0).setLeader(1).setTerm(1);
    var router = new Router(null, () -> new Seeds.Reply(description.build(), Time.now()));
    router.nodes.get(1).isSuspect = true;
    router.requestRefresh(0);
    assertEquals(Set.of(1, 2), router.monitor.requested);
  }
}
