# Placement by measured costs

## Simulation
