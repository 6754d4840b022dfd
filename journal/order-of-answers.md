# The order of answers on a full link

**Current.**

**Problem.** Ten million meters sent over 30 s beside two liars, to seven machines of eight cores. They sent 8.7 datagrams a reading, and 1.1% were lost.

**How we knew.** Each node's datagrams were counted every few seconds. At 6 s a node got 51,000 a second and sent 86,000, where its own pacer allowed 90,000. From then on it sent as many as had come in its busiest second, which is the pacer's other rule: 125,000 at one node, and 150,000 at two others.
So the limit was the pacer's, and we had first blamed the network. Its one queue held 256 MB, which is over ten seconds. A meter waits 3.5 s for its first answer, and 1.4 s for a later one.

## The rules

1. **What a meter's timer runs for goes first.** That is a request's first response, and one note after it, which usually completes the quorum. Further notes, and receipts that follow a note, get what is left.
2. **After 250 ms nothing is urgent.** Its meter has asked again by then, and it would only make the next one late too. It joins the rest.
3. **A tag's backlog includes that queue,** so that meters do not poll for receipts that are on their way.
4. **The pace is 112,000 a second on eight cores.** That is nine tenths of what the sizing table asks of a link. The 90,000 went with an older table.

| option | why not |
|---|---|
| Hold a request for 2 s while the link is full, and send one note with every tag. | A relay cannot tell a first envelope from the second of a liar's meter, which waits only 1.4 s. |
| Drop the notes that follow the quorum's. | Two of five tags may be junk. The meter then asks the other operators one by one, which costs more than the note. |
| The shortest first. | While the checks keep up, a receipt is the first response. To put it off draws probes, whose answers are short. |
| Drop what is stale. | A late answer still cancels a silence, and shows who holds the report. |
| Let the relay mark each response. | Its CoAP header already says how many came before it. |
