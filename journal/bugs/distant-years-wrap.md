# A distant year wrapped round

An independent check of the clients saw `/v1/history?after=` misread the years 1600 and 9999. Nanoseconds since 1970 hold about 290 years either way,
and the conversion wrapped. It now stops at the nearest time that fits, for every caller. `TestDistantYearsKeepTheirOrder` shows it. It cost nothing.
