# Writes the names that SOURCES give to QUORATE_PROBE and to QUORATE_BROKEN, as map entries, so that the
# simulator also knows of those that it never reached.
foreach(hook PROBE BROKEN)
  set(entries "")
  foreach(source ${SOURCES})
    file(READ ${source} text)
    string(REGEX MATCHALL "QUORATE_${hook}\\(\"[^\";]+\"" uses "${text}")
    foreach(use ${uses})
      string(REPLACE "QUORATE_${hook}(" "" name "${use}")
      string(APPEND entries "{${name}, {}},\n")
    endforeach()
  endforeach()
  file(WRITE ${hook}.inc "${entries}")
endforeach()
