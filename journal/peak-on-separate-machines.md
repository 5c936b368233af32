# The peak through a zone's loss, on separate machines

## Questions

One machine cannot answer these: 600 processes with 3,000 TLS clients need about 700 cores, and the simulator models neither TCP nor the clients' processors.

1. Release 0.3.0 failed half of 1M operations/s on 600 nodes before any fault, because every client asked the controller for every new bucket.
   Every node now answers those reads. Was that the only cause, and does that rate pass a zone's cut and return?
2. At 5.5M operations/s, write pressure failed 2.7% of creates on 240 cores and 0.15% on 300. Do the merges now keep up on 300?

A cluster of four small machines first checks the procedure.
