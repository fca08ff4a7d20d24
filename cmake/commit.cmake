# Writes OUTPUT, which defines cli::kCommit as the commit of TREE. The file is left alone while that stays the same.
# `git archive` fills in the first line, so that a tree with no repository knows its commit too.
cmake_minimum_required(VERSION 3.25)
set(commit "$Format:%h$")
if(EXISTS ${TREE}/.git)
  execute_process(COMMAND git -C ${TREE} describe --always --dirty --exclude=* OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
endif()
if(NOT commit MATCHES "^[0-9a-f]")
  set(commit "unknown commit")
endif()
file(CONFIGURE OUTPUT ${OUTPUT}
     CONTENT "#include \"cli/version.h\"\n\nconst char* const quorate::cli::kCommit = \"${commit}\";\n")
