# Two processes hash their tables differently, so this shows that no such order reaches a message.
foreach(run first second)
  execute_process(COMMAND ${SIMULATOR} --seeds 12 OUTPUT_VARIABLE ${run} COMMAND_ERROR_IS_FATAL ANY)
endforeach()
if(NOT first STREQUAL second)
  message(FATAL_ERROR "The same seeds gave different runs:\n${first}\n${second}")
endif()
