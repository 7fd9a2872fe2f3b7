package api

// Exchanges is the list that names exchanges' LANs.
const Exchanges Setting = "exchanges"

// MaxAge is a parameter of a list's PUT: a duration such as 48h, after which the list is overdue unless it is set again. 0 lifts that.
const MaxAge = "max-age"
