# The order of answers on a full link

**Current, but for the pace,** which [is 112,000 again](a-full-network.md). That entry has runs in which the urgent note gains.

**Problem.** Ten million meters sent over 30 s beside two liars, to seven machines of eight cores. They sent 8.7 datagrams a reading, and 1.1% were lost.

**How we knew.** Each node's datagrams were counted every few seconds. At 6 s a node got 51,000 a second and sent 86,000, where its own pacer allowed 90,000. From then on it sent as many as had come in its busiest second, which is the pacer's other rule: 125,000 at one node, and 150,000 at two others.
So what went out was limited by the pacer. Its one queue held 256 MB, which is over ten seconds. A meter waits 3.5 s for its first answer, and 1.4 s for a later one.

## The rules

1. **What a meter's timer runs for goes first.** That is a request's first response, and one note after it, which usually completes the quorum. Further notes, and receipts that follow a note, get what is left.
2. **After 250 ms nothing is urgent.** Its meter has asked again by then, and it would only make the next one late too. It joins the rest.
3. **A tag's backlog includes that queue,** so that meters do not poll for receipts that are on their way.

| option | why not |
|---|---|
| Hold a request for 2 s while the link is full, and send one note with every tag. | A relay cannot tell a first envelope from the second of a liar's meter, which waits only 1.4 s. |
| Drop the notes that follow the quorum's. | Two of five tags may be junk. The meter then asks the other operators one by one, which costs more than the note. |
| The shortest first. | While the checks keep up, a receipt is the first response. To put it off draws probes, whose answers are short. |
| Drop what is stale. | A late answer still cancels a silence, and shows who holds the report. |
| Let the relay mark each response. | Its CoAP header already says how many came before it. |
| A pace of 112,000 a second, which is nine tenths of what the sizing table asks. | It was built, and taken back. See below. |

## It did not cure the ten million

One run had these rules, that higher pace and the day's speed work. It lost 7.8%, where the nodes of 87f39672 lost 2.9% on the same machines and with the same fleet. But in the first, the host took a third of the time of one honest machine, which every quorum needed.

**We had taken the queue for the cause, and it is at most the second.** Until 7 s the new nodes sent less than their pace, so nothing waited, and yet tags were late already.
In both runs forwards reached a node at about 65 MB a second from the start, which admits 230,000 of the 333,000 reports that came. Each machine received about 1 Gbit/s at best, where the sizing table asks 2 for half as many meters. Meters with no tags then ask, and their datagrams take the room of still more forwards.

| at one node, in the median | 87f39672 | c205d171 |
|---|--:|--:|
| forwards by 8 s, GB | 0.54 | 0.52 |
| reports admitted by then, millions | 1.91 | 1.67 |
| forwards from 8 to 32 s, GB | 1.36 | 1.19 |

Forwards now carry clues, so each is a tenth longer. And fewer came while the nodes answered faster, so answers may take packets from forwards. That is not proved, but the pace is 90,000 again.

**What is left.** Once as many datagrams come as may leave, first responses take the whole pace, and receipts wait for the burst's end. No run has set these rules against one queue with all else equal.
