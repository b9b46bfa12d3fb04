# OTHER-13: campaigns that end `inconclusive`, and other limits of the harness

- **Found by** developers, in long sweeps. Open.
- **Measured.** 14 of the seeds 600000..600400 of `sim --randomize` were `inconclusive`. The sweep lists the reasons of nine: seven offered
  87% to 98% of their load instead of 99%, and two had a deadline below what their disks may need.
- **Not fixed.** These verdicts are right: the generator draws the load and the hardware independently, so some runs cannot test what they
  describe. Lowering their requirements would give `pass` for less evidence. A generator that fits the load to the hardware would change
  every seed, and was not tried. Neither were `minimize` and the growth of servers in a soak.
- **Test.** The expected failure `simulation/random-campaign-is-inconclusive.py`.
