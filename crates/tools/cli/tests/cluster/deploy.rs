//! Runs the nodes of the Compose file and of the Kubernetes manifests as plain processes, with their
//! own arguments. Only host names and paths are changed. No container engine takes part.

use std::path::Path;
use std::process::{Child, Command};

use yaml_rust2::{Yaml, YamlLoader};

use crate::support::command::{command, finish};
use crate::support::{BINARY, until};

/// The last pod's machine has no zone.
const ZONES: [&str; 3] = ["zone-a", "zone-b", ""];

/// Three nodes, each on a loopback address of its own.
struct Deployment {
    nodes: Vec<Child>,
    hosts: [String; 3],
    dir: tempfile::TempDir,
}

impl Deployment {
    fn new() -> Self {
        let [a, b]: [u8; 2] = [(); 2].map(|()| rand::random_range(1..255));
        let hosts = [1, 2, 3].map(|node| format!("127.{a}.{b}.{node}"));
        Self { nodes: Vec::new(), hosts, dir: tempfile::tempdir().unwrap() }
    }

    /// `names` are the nodes' host names in the deployment.
    fn start(&mut self, arguments: impl Iterator<Item = String>, names: &[String; 3]) {
        let (node, dir) = (self.nodes.len(), self.dir.path().display());
        let localize = |argument: String| {
            let argument = names
                .iter()
                .zip(&self.hosts)
                .fold(argument, |it, (name, host)| it.replace(name, host));
            argument
                .replace("0.0.0.0", &self.hosts[node])
                .replace("/var/lib/kore", &format!("{dir}/{node}"))
                .replace("/etc/kore/certs", &format!("{dir}/certs/{}", self.hosts[node]))
        };
        // A node would otherwise have a shard for most cores of the machine.
        let started = Command::new(BINARY).args(arguments.map(localize)).arg("--shards=2").spawn();
        self.nodes.push(started.unwrap());
    }

    fn kore(&self, line: &str) -> Command {
        let mut kore = command(&format!("{line} --timeout 60s --servers {}:7420", self.hosts[0]));
        if self.dir.path().join("certs").exists() {
            kore.args(["--ca=certs/ca.crt", "--token-file=certs/root.token"]);
        }
        kore.current_dir(self.dir.path());
        kore
    }

    async fn assert_it_serves(&self) {
        until("it is healthy", async || finish(&mut self.kore("cluster status")).code == 0).await;
        assert_eq!(
            finish(&mut self.kore("cluster status --json")).json()["nodes"]
                .as_array()
                .unwrap()
                .len(),
            3
        );
        finish(&mut self.kore("table create orders")).text();
        finish(&mut self.kore("table put orders order/7 paid")).text();
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            _ = node.kill();
            _ = node.wait();
        }
    }
}

fn load(path: impl AsRef<Path>) -> Vec<Yaml> {
    YamlLoader::load_from_str(&std::fs::read_to_string(kore_docs::root().join(path)).unwrap())
        .unwrap()
}

fn strings(list: &Yaml) -> impl Iterator<Item = String> {
    list.as_vec().unwrap().iter().map(|it| it.as_str().unwrap().to_owned())
}

#[tokio::test]
async fn the_compose_files_nodes_form_a_cluster() {
    let (compose, mut deployment) = (load("deploy/compose.yaml").remove(0), Deployment::new());
    let names = [1, 2, 3].map(|node| format!("kore-{node}"));
    for name in &names {
        deployment.start(strings(&compose["services"][name.as_str()]["command"]), &names);
    }
    assert!(!compose["services"]["init"]["profiles"].is_badvalue(), "every start would run `init`");
    let init = strings(&compose["services"]["init"]["command"]);
    let init = init.map(|it| it.replace(&names[0], &deployment.hosts[0]));
    finish(Command::new(BINARY).args(init)).text();
    deployment.assert_it_serves().await;
}

#[tokio::test]
async fn the_stateful_sets_pods_form_a_secured_cluster_and_pass_their_probes() {
    let manifests = load("deploy/kubernetes/kore.yaml");
    let set = manifests.iter().find(|it| it["kind"].as_str() == Some("StatefulSet")).unwrap();
    let (container, mut deployment) =
        (&set["spec"]["template"]["spec"]["containers"][0], Deployment::new());
    let hosts = deployment.hosts.join(" ");
    finish(command(&format!("certs create certs {hosts}")).current_dir(deployment.dir.path()))
        .text();
    let names = [0, 1, 2].map(|pod| format!("kore-{pod}.kore.kore.svc"));
    for pod in 0..set["spec"]["replicas"].as_i64().unwrap() {
        let secret = &set["spec"]["template"]["spec"]["volumes"][0]["projected"]["sources"]
            [pod as usize]["secret"];
        for (nth, file) in ["ca.crt", "node.crt", "node.key", "root.hash"].iter().enumerate() {
            let mounted = container["volumeMounts"][nth + 1]["subPathExpr"].as_str().unwrap();
            assert_eq!(mounted, format!("$(POD_NAME)/{file}"));
        }
        assert_eq!(secret["name"].as_str().unwrap(), format!("kore-{pod}"));
        assert_eq!(secret["items"][2]["path"].as_str().unwrap(), format!("kore-{pod}/node.key"));
        let expand = |argument: String| {
            argument
                .replace("$(POD_NAME)", &format!("kore-{pod}"))
                .replace("$(ZONE)", ZONES[pod as usize])
        };
        deployment.start(strings(&container["args"]).map(expand), &names);
    }
    let init = format!("cluster init --certs certs/{}", deployment.hosts[0]);
    finish(&mut deployment.kore(&init)).text();
    deployment.assert_it_serves().await;
    let status = finish(&mut deployment.kore("cluster status --json")).json();
    let nodes = status["nodes"].as_array().unwrap();
    assert!(ZONES.iter().all(|zone| nodes.iter().any(|it| it["rack"] == *zone)), "{status}");
    for probe in ["startupProbe", "livenessProbe", "readinessProbe"] {
        let get = &container[probe]["httpGet"];
        let [scheme, path] = ["scheme", "path"].map(|field| get[field].as_str().unwrap());
        let url =
            format!("{scheme}://{}:{}{path}", deployment.hosts[1], get["port"].as_i64().unwrap());
        // The kubelet checks no certificate, and has no token.
        let curl = ["--fail", "--insecure", "--silent", "--noproxy", "*", &url];
        until(&url, async || finish(Command::new("curl").args(curl)).code == 0).await;
    }
}
