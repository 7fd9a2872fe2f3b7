# Options of hopscope-agent.service. Any flag of `hopscope-agent --help` may be a key.
# The first three are required. Unless agent.credential is an enrolment token, the name must be the one in it.
#server: ["hop1:7400", "hop2:7400", "hop3:7400", "hop4:7400", "hop5:7400"]
#site: ams
#name: ams-1

#rate: 667
#metrics: 127.0.0.1:7401
