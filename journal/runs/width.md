# Other traffic, before and after the new data path

**Most traffic is as fast as in 0.1.0, or faster. On 32 cores, 256 callers of one client get 0.7 of the gets and 0.8 of the puts, and that is not fixed.** Large appends may be slower too.

Old is `7e9ce451`, and new is `5e9d2a8b`. Three plain `kore serve` nodes and the load shared one machine. Every caller waits for its answer, and keys are skewed.
The load is in `lab/` at `f9b7d11d`, on `keep/width-lab`. It checks each get's value, the sum of the eight keys and a replay's count. For other writes it checks only that they committed.

## Case by case

Both clusters stayed up on a quiet 32-core AMD VM, with data on its disk. They took turns at each case, for 0.7 s after 0.3. That was done three times, on new clusters. Figures are a second.

| | bytes | callers | through | old | new | ratio of medians |
|---|--:|--:|---|---|---|--:|
| gets | 70 | 1 | Go | 1,713; 1,923; 1,754 | 2,277; 2,767; 2,386 | 1.36 |
| puts | 70 | 1 | Go | 907; 964; 786 | 803; 1,047; 1,019 | 1.12 |
| appends | 70 | 1 | Go | 749; 906; 869 | 839; 971; 959 | 1.10 |
| transfers | 70 | 1 | Go | 364; 379; 421 | 474; 526; 500 | 1.32 |
| puts | 40,000 | 1 | Go | 587; 669; 747 | 691; 757; 726 | 1.09 |
| gets | 70 | 1 | gRPC | 1,003; 1,077; 1,109 | 1,131; 1,196; 1,190 | 1.10 |
| puts | 70 | 1 | gRPC | 444; 497; 490 | 514; 543; 533 | 1.09 |
| appends | 70 | 1 | gRPC | 426; 467; 473 | 514; 554; 554 | 1.19 |
| transfers | 70 | 1 | gRPC | 253; 281; 273 | 333; 377; 420 | 1.38 |
| puts | 70 | 16 | Go | 9,470; 11,069; 9,353 | 10,526; 13,100; 11,463 | 1.21 |
| puts | 70 | 16 | gRPC | 5,533; 7,407; 5,956 | 7,834; 7,811; 7,376 | 1.31 |
| gets | 70 | 256 | Go | 185,043; 185,636; 182,030 | 129,970; 137,310; 130,173 | **0.70** |
| gets | 70 | 256 | gRPC | 71,540; 71,771; 70,737 | 96,691; 81,544; 97,660 | 1.35 |
| gets | 70 | 256 | HTTP | 57,256; 59,791; 66,364 | 63,799; 59,046; 75,866 | 1.07 |
| puts | 70 | 256 | Go | 73,311; 79,816; 76,504 | 58,460; 59,756; 62,387 | **0.78** |
| puts | 70 | 256 | gRPC | 41,243; 41,331; 41,811 | 42,119; 40,891; 39,964 | 0.99 |
| puts | 70 | 256 | HTTP | 35,677; 37,271; 34,929 | 33,846; 34,744; 34,384 | 0.96 |
| appends | 70 | 256 | Go | 59,906; 66,931; 60,001 | 56,014; 56,626; 59,520 | **0.94** |
| appends | 70 | 256 | gRPC | 44,694; 47,297; 41,690 | 40,033; 41,790; 40,533 | **0.91** |
| appends | 70 | 256 | HTTP | 33,724; 36,569; 33,427 | 35,110; 35,217; 35,853 | 1.04 |
| transfers | 70 | 256 | Go | 34,460; 32,686; 34,046 | 48,131; 44,597; 46,524 | 1.37 |
| transfers | 70 | 256 | gRPC | 25,940; 27,193; 24,597 | 30,167; 31,467; 29,481 | 1.16 |
| transfers | 70 | 256 | HTTP | 24,604; 24,997; 24,447 | 26,073; 26,784; 27,201 | 1.09 |
| transfers among 8 keys | 70 | 64 | Go | 10,331; 4,077; 11,059 | 18,817; 14,906; 16,686 | 1.62 |
| batches of 200 parts | 70 | 16 | Go | 820; 820; 814 | 1,227; 1,024; 1,163 | 1.42 |
| gets | 40,000 | 32 | Go | 18,697; 20,584; 19,850 | 19,253; 21,009; 19,823 | 1.00 |
| gets | 40,000 | 32 | gRPC | 14,546; 15,963; 15,976 | 16,873; 14,739; 18,003 | 1.06 |
| gets | 40,000 | 32 | HTTP | 11,143; 11,359; 13,129 | 12,033; 11,959; 14,317 | 1.06 |
| puts | 40,000 | 32 | Go | 6,623; 6,764; 6,701 | 6,493; 6,250; 6,114 | **0.93** |
| puts | 40,000 | 32 | gRPC | 5,217; 5,204; 5,599 | 5,194; 4,867; 6,054 | 1.00 |
| puts | 40,000 | 32 | HTTP | 4,201; 3,489; 5,246 | 4,730; 2,280; 6,804 | 1.13 |
| appends | 40,000 | 32 | Go | 4,859; 4,963; 5,110 | 4,557; 5,374; 5,221 | 1.05 |
| appends | 40,000 | 32 | gRPC | 4,093; 3,993; 4,529 | 2,301; 1,773; 5,251 | **0.56** |
| appends | 40,000 | 32 | HTTP | 4,169; 1,906; 5,061 | 4,229; 1,503; 2,693 | **0.65** |
| events replayed | 70 | 4 | Go | 10,629,919; 10,796,445; 9,371,196 | 10,102,551; 10,136,065; 10,761,966 | 0.95 |
| events replayed | 70 | 4 | gRPC | 4,238,377; 4,929,301; 4,792,646 | 4,072,765; 4,276,886; 4,851,562 | **0.89** |
| events replayed | 70 | 4 | HTTP | 3,049,174; 3,034,079; 3,708,738 | 3,112,443; 2,821,967; 3,662,892 | 1.02 |
| events replayed | 40,000 | 4 | Go | 102,602; 107,299; 100,357 | 115,518; 119,350; 106,012 | 1.13 |
| events replayed | 40,000 | 4 | gRPC | 34,082; 41,236; 46,745 | 40,327; 41,713; 44,110 | 1.01 |
| events replayed | 40,000 | 4 | HTTP | 23,139; 27,581; 33,561 | 21,645; 29,217; 34,325 | 1.06 |

Large writes halved in some runs of both versions, and more often in the new one, which always ran second. We suspect the disk's backlog, and did not show it.

## Whole runs in turn

The first sitting alternated whole runs of 140 s. The host withheld 101, 554 and 510 s of CPU from the old runs, and 516, 592 and 9 from the new. That swamped any difference, so
its 54 cases like those above are left out. **Alternate case by case.** These rows were timed only there. All were verified.

| | old | new |
|---|---|---|
| main job, Rust, 512 callers of one client | 17,404; 11,926; 10,364 | 13,290; 11,600; 16,568 |
| Go | 45,566; 17,713; 9,591 | 18,005; 27,841; 56,409 |
| Java | 44,896; 18,275; 17,176 | 22,211; 17,767; 48,127 |
| Python, 64 callers | 4,240; 2,670; 2,788 | 3,031; 3,150; 4,874 |
| main job, Rust, one caller | 359; 188; 172 | 361; 295; 448 |
| Go | 294; 220; 119 | 241; 311; 446 |
| Java | 245; 180; 184 | 300; 273; 420 |
| Python | 249; 144; 159 | 197; 273; 375 |
| `bench transfers`, one client | 562; 408; 404 | 456; 341; 756 |
| 8 clients with 256 in flight each | 174,719; 42,281; 52,288 | 87,250; 58,361; 232,434 |
| 95% reads | 143,051; 47,460; 62,200 | 46,403; 30,785; 189,246 |
| values of 100 kB | 946; 885; 1,129 | 926; 968; 1,585 |
| 200 legs | 232; 199; 634 | 480; 535; 699 |
| 256 clients add to 16 accounts | 1,023; 1,033; 2,204 | 1,190; 1,128; 1,783 |
| 16 clients compare and set them | 460; 354; 940 | 875; 714; 1,274 |
| 80 clients | 244; 281; 498 | 281; 203; 466 |

Two things showed through the noise. [Racing compare-and-sets](../contention.md#compare-and-sets-take-turns) collapsed, and Rust's client made a third of what Go's did.

## One Rust client on many threads

Half of its CPU went in falling asleep and waking for the client's one lock. These are updates a second of the main job, from 512 callers on 16 threads.
They shared 16 cores of a busy VM with the nodes, whose data was in memory.

| | |
|---|---|
| before | 16,469; 9,061; 21,742; 21,735 |
| before, on two threads | 37,527 |
| a caller that finds the lock taken leaves its call to a task; a read's responses share one turn; callers are woken outside the lock | 23,044; 30,032 |
| that, on two threads | 41,607 |
| **that, and IDs are made without the lock** | 35,081; 39,587; 38,874 |
| Go, in turn with the last three of the first and fifth rows | 56,348; 61,211; 62,940 |
| Java | 60,355; 61,270; 58,927 |

So Go and Java still make 1.5 times as many as one Rust client. Python's profile is flat: no function of the library has over a twentieth of its one core. It was left alone.

## The gets and puts that are slower

**We guessed that pacing began at too few requests in flight, and that was wrong.** These are 256 callers through Go, with data in memory on a busy VM, in thousands a second.

| | old | new | pacing from 100 requests, not 40 | from 1,000 |
|---|---|---|---|---|
| 32 cores, gets | 199; 201; 190 | 148; 126; 282 | 136; 208; 90 | |
| 32 cores, puts | 64; 70; 56 | 47; 38; 35 | 40; 35; 38 | |
| 16 cores, gets | 123 | 231 | 199 | 239 |
| 16 cores, puts | 87 | 106 | 122 | 105 |
| 16 cores, 1,024 callers, gets | 427 | 804 | 713 | 749 |
| 16 cores, 1,024 callers, puts | 195 | 208 | 224 | 261 |

The loss shows only on 32 cores, where a node has six shards. A middling load now gets six threads, where [elastic threads](../elastic-threads.md) gave it fewer. That is the next guess, and is not tested.
