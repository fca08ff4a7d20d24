#include "cli/subcommand.h"

int main(int argc, char** argv) { return quorate::cli::run(argc, argv); }
