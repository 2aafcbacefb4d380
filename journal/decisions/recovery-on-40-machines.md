# Recovery and the tail on 40 machines

## The questions

One machine cannot answer these: 400 members saturate it, its frames are cheap, and its hosts are equally fast.

1. Do the fixes of H86 to H91 hold at the real size? They were made on one machine and in the simulator, and that the machines had the same causes was inferred.
2. Where does the time of the last hosts go, by thread and by byte? Is `sent_bytes_per_s` right?
3. Does the first jar cost a swap's window more than later ones?
