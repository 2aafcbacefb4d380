"""Adds a number to a replicated sum, and prints the sum after every change.

Usage: counter.py SOCKET GROUP NUMBER
"""

import sys
import time

from baton_client import Member, Message, Refused, Restore, SnapshotRequest, Terminated, View

path, group, number = sys.argv[1], sys.argv[2], int(sys.argv[3])
total = 0
has_sent = False
with Member(path, group) as member:
    for event in member:
        match event:
            case Restore(snapshot=snapshot):
                total = int(snapshot)
            case SnapshotRequest(request_id):
                member.send_snapshot(request_id, b"%d" % total)
            case View() if member.has_joined and not has_sent:
                member.send_message(b"%d" % number)
                has_sent = True
            case Message(payload=payload):
                total += int(payload)
                print("sum", total, flush=True)
            case Refused(reason="NO_MAJORITY"):  # Also while a founder is alone.
                time.sleep(0.1)
                member.send_message(b"%d" % number)
            case Refused() | Terminated():
                print(event)
