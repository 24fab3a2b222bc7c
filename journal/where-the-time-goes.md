# Where the main job's time goes

## Questions for real machines

One machine has neither 800 slots nor a store of many machines, so it cannot say:

1. How far from the hardware's limit are twelve reruns of 42,000 bundles on 800 slots, and what do the slots wait for?
2. Does the rate follow the store's ceiling from 104 slots to 800?
3. Are all rows right, and what time is lost, when workers, a scheduler, a catalog and a store machine fail at peak load?

104 slots answer the third, and rehearse the first.
