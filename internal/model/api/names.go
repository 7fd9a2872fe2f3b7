package api

// Names is the list that gives an address its router and interface.
const Names Setting = "names"
