"""What the engine needs to go on with earlier releases' runs, splits and writes."""
