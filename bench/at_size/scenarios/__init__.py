"""Each module is a scenario, whose `run` takes the LargeShard and the words that follow its name."""
