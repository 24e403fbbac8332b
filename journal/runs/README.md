# Runs and reviews

Each entry records what was run or read, on which commit, and what it found. The [design decisions](../README.md) have their own index.

| entry | question | result | status |
|---|---|---|---|
| [healing-at-size](healing-at-size.md) | Do catch-up and restart work with gigabytes? | Yes: an empty node took in 10 GB under load in one pass, in about 43 s. Under 150 MB/s of writes that was shown only with the data in memory. | Measurements. |
| [bugs-found](bugs-found.md) | Which bugs did testing find? | This lists each bug, with how it was found and its fix. Most came from the simulator, and the worst lost acknowledged writes after a disk was damaged or replaced. | A record. |
| [review-of-groups](review-of-groups.md) | Do groups and Kafka's protocol keep their promises? | They do now. The review found duplicates and false offsets with librdkafka, and a removed voter that could win an election. | Fixed. |
| [review-of-test-changes](review-of-test-changes.md) | Are the tests as strict as before the latest features? | Four edits had loosened a check, and are narrowed again. | A record. |
| [how-each-promise-is-checked](how-each-promise-is-checked.md) | What checks each of the 250 promises? | A rule or a test checks all but six, many only in part. | A record. |
| [review-of-the-defect-fixes](review-of-the-defect-fixes.md) | Are the later fixes and remote coordinators sound? | The review found no torn or repeated batch. It found five other faults, and two tests that had been weakened. | Fixed. |
| [review-of-security](review-of-security.md) | Can a secured cluster be broken into? | The review found no way in, but several ways to crowd others out. | Fixed, but for bug 560. |
| [security-under-faults](security-under-faults.md) | Does security hold under bad input, bad certificates, floods of logins, kills and cuts? | It held, in one run of each. | Nothing to fix. |
| [review-of-recovery](review-of-recovery.md) | Are clean stops, recovery and escrow adds sound? | The review found a damaged node that deleted its own data, escrow adds that ignored a TTL, and four lesser faults. | Fixed. It lists what remains. |
| [review-of-readability](review-of-readability.md) | Can a reader who knows Raft and Kafka follow the docs into the code? | Yes. The tour had left out how a killed process is noticed, and used some words before it explained them. | Fixed. |
| [review-of-the-tutorial](review-of-the-tutorial.md) | Can a new user build the tutorial in each language? | Yes, in all four. The docs did not lead to three of the libraries, and left out steps and names. | Fixed, but for three that it lists. |
| [audit-of-promises](audit-of-promises.md) | Do the promises hold under a second, independent fault test? | It found none broken. It lists what it did not attack, and a planted bug that it misses. | Stands. |
| [check-of-promises](check-of-promises.md) | Do the 107 promises hold after the fixes? | Most held. It gives each promise its verdict and what checked it, and lists every run. | Stands. |
| [promises-after-the-new-rules](promises-after-the-new-rules.md) | Do the promises hold under the new rules for restarts and time? | No write was lost or doubled. Kills beside a lost disk can need an operator, and a key's shown expiry can move later after power cuts. It lists every run, and each new promise's verdict. | Stands. |
| [promises-with-shared-groups](promises-with-shared-groups.md) | Do the promises hold with shared Raft groups, a tier and transactions? | No run lost or doubled a write. A review lost one beside a resumed machine, and a new disk could not join while the tier was away. | Both are fixed. A key that was deleted 6.8 s late is open. |
| [promise-check-port](promise-check-port.md) | How did the promise check change for those rules? | It plays the operator and trusts the clocks. A review tightened it in three ways. | A record. |
| [runs-after-the-fixes](runs-after-the-fixes.md) | Do the long tests pass after the fixes? | No write was lost or doubled. The simulator and the fault suite found three rare bugs, which are open. | A record. |
| [unreleased-work](unreleased-work.md) | What became of the work after `b0ff177b`? | Its fixes were taken, and its features were left out. | A record. |
| [baseline](baseline.md) | What are later versions measured against? | The commit tagged `baseline`, the first that did the main job from start to finish. | Measurements. |
| [forty-machines](forty-machines.md) | What happened to the whole job on forty VMs? | It commits 249,000 a second, and is limited by packets. A hot partition's follower could never catch up, which is fixed. | Measurements. |
| [fixes-of-0.1.0](fixes-of-0.1.0.md) | What did release 0.1.0 fix, and at what cost? | Some 330 bugs, for about 13% more CPU and a round trip in each logged step. | A record. |
| [figures-before-0.1.0](figures-before-0.1.0.md) | What was measured before release 0.1.0? | One machine, forty machines, three other systems, healing and backups. | Measurements. |
| [timing-of-the-rule-for-time](timing-of-the-rule-for-time.md) | What does the one rule for time gain, and what do exports cost? | An update takes five round trips where it took seven. Exports leave the main job within 20 ms at half of capacity. | Measurements. |
| [timing-of-shared-groups](timing-of-shared-groups.md) | What do shared Raft groups and the leaner path gain? | An update costs a quarter less CPU. That is far from the goal. | Measurements. |
| [timing-of-fixed-threads](timing-of-fixed-threads.md) | What is the capacity with fixed threads, and what do variants and faults cost? | It passed 100,000 a second in two runs of three, on a busy host. No variant met its goal there. | Measurements. |
| [ci-after-shared-groups](ci-after-shared-groups.md) | What failed when that work was merged? | Two faults of the product, and some failures with no known cause. | A record. |
| [kept-beside-fixed-threads](kept-beside-fixed-threads.md) | Which code was built and not merged? | A shared lock for hot balances, and six trials. | The first awaits a review. |
| [forty-machines-again](forty-machines-again.md) | Does the whole job run on forty machines through its three failures? | Nearly: 471 of 43.7 million updates failed, and p99 was 1 s. The runs found seven faults. | Measurements. |
| [faults-within-capacity](faults-within-capacity.md) | Do power cuts stall bystanders without saturation, and does overload grow worse as it lasts? | Neither did. | Measurements. |
| [promises-with-a-standby](promises-with-a-standby.md) | Do the promises hold with the new apply path, reused files, bundles and a standby? | No run lost or doubled a batch. A restore point with bundles could not be restored, and a fenced cluster fired timers. | Both are fixed. |
| [leads-on-answers](leads-on-answers.md) | Which suspected wrong answers of the core were real? | Three, which are fixed. |
| [leads-on-stores](leads-on-stores.md) | What became of the leads on the tier, backups and standbys? | Two were new bugs, and one stands. |
| [twenty-six-failing-seeds](twenty-six-failing-seeds.md) | Why did 26 of 100,000 fresh seeds fail? | For nine causes in the product, and three in the simulator. |
| [testing-passes](testing-passes.md) | What has each pass of independent testing found? | New bugs, every time so far. |
| [against-kafka](against-kafka.md) | Is Kafka safer in the cases that Kore cannot fix? | No. |
| [timing-of-the-limits](timing-of-the-limits.md) | What does keeping within the limits cost the main job? | No CPU that showed, and perhaps some of the tail. |
| [timing-of-the-fixes](timing-of-the-fixes.md) | What do the fixes since 0.2.0 cost the main job? | At most about 1% of CPU. Latency and throughput could not be told apart. |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Why did CI refuse a commit that had passed it? | Several tests had races. Each is listed with its cause. |
| [full-links](full-links.md) | Do updates still fail when readers fill the links? | Not in the fleet's rig. |
| [where-the-time-goes](where-the-time-goes.md) | At full size, do the machines compute, send, write or wait? | They mostly wait for messages, and for the machines whose cores are taken. |
| [one-machine-before-0.3.0](one-machine-before-0.3.0.md) | What does one quiet machine commit, and what limits it? | About 65,000 a second. The disk, and then the CPU. | Measurements. |
| [fixes-of-0.3.0](fixes-of-0.3.0.md) | What did release 0.3.0 fix, and at what cost? | It lists the fixes, and the signs that an earlier release lost data. | A record. |
| [promises-after-refusing-to-guess](promises-after-refusing-to-guess.md) | Do the promises hold under the rules of 0.3.0? | No run lost a write or answered wrongly. Of 43 runs, six failed on a starved machine, five by faults of the check, one by an early date and one by a stray signal. | A record. |
| [first-timing-of-the-lean-path](first-timing-of-the-lean-path.md) | What did the lean commit path gain in full runs? | A third of the CPU, and 170,000 a second in memory. Nothing yet on the disk. | Measurements. |
| [what-the-disk-bears](what-the-disk-bears.md) | Can the main job reach 160,000 a second on the VM's disk? | No. The disk stalls every 35 s once 8 GB of distinct bytes are written, with or without Kore. | Measurements. |
| [every-byte-of-an-update](every-byte-of-an-update.md) | What are an update's 4,700 bytes, and which can go? | Three fifths are the log. Events lost 140, and the log cycles through fewer files. | Measurements. |
| [forty-machines-with-budgets](forty-machines-with-budgets.md) | Do forty machines carry the job through three failures, with budgets and relays? | Not on hosts that took up to half of some nodes. No answer was wrong. | Measurements. |
| [promises-with-upgrades](promises-with-upgrades.md) | Do the promises hold with upgrades by one command, and the new rows and locks? | Every run on real processes passed. Four simulated seeds failed, two of them for causes that are not known. | A record. |
| [forty-machines-old-and-new](forty-machines-old-and-new.md) | Were the hosts worse, or the build? | The hosts. But searches for detours made an overloaded cluster collapse, until they were rationed. | Measurements. |
| [timing-of-0.3.0](timing-of-0.3.0.md) | How fast is release 0.3.0, at the main job and at other traffic? | 116,000 updates a second passed on a quiet host, and 98,000 on a busy one. Other traffic is mostly faster than before. | Measurements. |
| [promises-with-queries](promises-with-queries.md) | Do the promises hold with queries, held calls and detours? | Every run on real processes passed. Six simulated seeds still fail, and one of them may be a loss. | A record. |
| [fixes-of-0.4.0](fixes-of-0.4.0.md) | What did independent tests find in 0.3.0, and in its fixes? | 27 bugs, and then 21 in the fixes. | Some are open. |
| [tests-changed-for-0.4.0](tests-changed-for-0.4.0.md) | Are the changed tests as strict? | Most are. Fifteen are still looser. | To be mended. |
