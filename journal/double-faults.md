# Faults in pairs
