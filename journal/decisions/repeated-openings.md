# Repeated openings of a name on one connection

The socket's frames identify a name, not an ownership. With two openings in flight, a client cannot tell whose result it reads ([W24](../bugs/socket/W24-results-of-another-ownership.md)).

| Option | Verdict |
| --- | --- |
| Close the overtaken opening before its successor opens | It was the first diagnosis, and covers only openings in one slot. In two slots, the client reads the first `NAME_OPENED`, sends under the second ownership, and still reads "fenced, nothing delivered". In the member, request ids of two threads also need not follow their sequences |
| Never report a connection's fence of itself | If another owner came in between, only that closure tells which sends were delivered |
| Refuse the first send after an ambiguous opening, so that the client has read all earlier frames | It also refuses a client that has waited for each answer |
| Add the opening's sequence to the three frames | Exact, but a new protocol version, and every application must compare it |
| **The daemon drops the results of an opening that is replaced before its answer, and the clients never have two unanswered openings of a name** | Chosen. No frame changes. The first half protects copies of the 0.4.0 clients, unless the first answer is already on its way. The second half closes that window |

A client needs one bit for each name: a `NAME_CLOSED` ends the ownership if there is one, and otherwise answers the opening. `ACCEPTED` cannot replace that bit, because it follows the answer,
and a program may open the name again in between. So the daemon never drops the closure of an ownership that it has reported.

No option was timed: none is on the path of a message.
