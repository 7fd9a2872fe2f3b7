# A date without dashes was in 1970

**Found by** a tester, and reproduced on the real program.

**How it showed.** `report --from 20270101` began on 23 August 1970.

**Cause.** Any number was Unix seconds.

**Fix.** Eight digits are a date. Any other number of four to eight digits, such as `2027`, is refused.

**Test.** `TestADateWithoutDashesIsNotIn1970`.

**Cost.** Unix seconds from 1,000 up to March 1973 can no longer be given. `0` still works.
