# A thin link's spare room goes to second copies

**Current,** with [later changes](copies-on-a-mesh.md) to rules 3 and 5.

**Problem.** [In a partition beside two liars](bugs/bug-split-committee-overfills-mesh.md), four meters in seven cannot tell whether an honest operator has their report. A second copy for each comes to about 880 bytes a meter, of the link's 1,031.
Meters used only 795, since their long turns left the link idle at first, and the last 25 s were kept for first copies.

## The rule

1. Once a meter has seen a round trip under 2 s, its turns do not wait for the link's queue.
2. An operator that says within a second that it lacks the report gets it at once. That holds the queue near half a second, where nothing is dropped.
3. Once an operator has said that it is cut off, probes leave out the id: 76 bytes, and not 108.
4. A third holder gets a copy for itself alone, which draws no tags.
5. A meter that never found room sends one copy 1 to 4 s before the cutoff, when first copies are across.
6. A link is thin below 1,800 bytes a meter. With 1,500 and no notes it lost up to 36 of 1,200, where a fuller one with notes lost none.

These are the model's mean losses of 2,000 on 150 kbit/s, on four to eight seeds. Liars that *feign* behave as two operators that are cut off.

| | three cut off, two swallow | three cut off, two feign | all apart, two dead |
|---|--:|--:|--:|
| before | 370 | 358 | 224 |
| the rule | 0 | 0 | 69 |
| without 1 | 52 | 114 | 153 |

**Cost.** A new request, which nodes must know first. In a partition the link is nearly full up to the cutoff. On a mesh whose idle round trip is over a second, 2 never applies, and the first case still loses about 450.

## What failed

Beside two dead operators, meters probe until three have answered, which alone overfills the link. So we let a silent operator count as one of the three. But silence is also what a lossy or a full link gives, and liars need only say that they are cut off.

| a silent operator counts | all apart, two dead | no partition: a burst beside two that feign | no partition: 5% lost, 0.7 s each way |
|---|--:|--:|--:|
| never, as now | 69 | 0 | 0 |
| once one says that it is cut off | 0 | 206 | 31 |
| once two do, for meters that began after a quarter of the time | 4 | 34, if the burst is late | under 1 |

Two liars alone are what the promises are made for, so neither was kept. [The patch](../experiments/silent-witnesses.patch) is against fa67e018, and has each setting.
