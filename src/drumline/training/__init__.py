"""The barrier stage: generations, epoch plan, loader, collectives and checkpoints."""
