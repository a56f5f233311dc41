find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX /main.cpp$)
add_library(fault-testbed STATIC ${sources})
target_include_directories(fault-testbed PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fault-testbed PUBLIC hl_link hl_client hl_sim)
target_precompile_headers(fault-testbed REUSE_FROM library-headers)
add_executable(fault-simulator main.cpp)
target_link_libraries(fault-simulator PRIVATE fault-testbed CLI11::CLI11)
add_dependencies(unit-tests fault-simulator)

# A seed takes fifteen times as long under the sanitizers.
foreach(first 0 200 400 600 800 1000 1200)
  add_test(NAME Faults.PromisesHoldInSeedsFrom${first}
           COMMAND fault-simulator --seed ${first} --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,20,200>)
endforeach()
add_test(NAME Faults.PromisesHoldWhenSparesFrontForTheVehicles
         COMMAND fault-simulator --crowd 2 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,20,200>)
add_test(NAME Faults.PromisesHoldWithClerksAndBids
         COMMAND fault-simulator --costly --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,10,150>)
add_test(NAME Faults.PromisesHoldWithDriftOverloadNewMapsAndVouches
         COMMAND fault-simulator --strain --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,20,300>)
add_test(NAME Faults.AFlagOutlastsAVouchForOldCopies
         COMMAND fault-simulator --old-copies --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,4,60>)
add_test(NAME Faults.PromisesHoldAmongSlowAndThinnedSenders
         COMMAND fault-simulator --sparse --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,10,200>)
add_test(NAME Faults.CodedRoundsReadBackOnEveryDisk
         COMMAND fault-simulator --coded --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,4,40>)
add_test(NAME Faults.ServiceReturnsOverANarrowBackhaul
         COMMAND fault-simulator --narrow --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,8,100>)
add_test(NAME Faults.PromisesHoldWhereCopiesCrossInSlices
         COMMAND fault-simulator --evidence 1000 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,4,30>)
add_test(NAME Faults.StateAndMemoryStayFlatAsVehiclesComeAndGo COMMAND fault-simulator --soak 16)
add_test(NAME Faults.OneZoneOfThreeIsLost
         COMMAND fault-simulator --zones 3 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,8,120>)
add_test(NAME Faults.OneZoneOfThreeIsLostOverANarrowBackhaul
         COMMAND fault-simulator --zones 3 --narrow --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,2,20>)
add_test(NAME Faults.OneZoneOfFourIsLostWhileSparesFront
         COMMAND fault-simulator --zones 4 --crowd 2 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,2,30>)
add_test(NAME Faults.OneZoneOfTenIsLost
         COMMAND fault-simulator --zones 10 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,4,60>)
add_test(NAME Faults.ServiceReturnsAfterASlowBlackout
         COMMAND fault-simulator --blackout 0 --zones 3 --nodes 6 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,2,16>)
add_test(NAME Faults.ServiceReturnsBesideABadLine
         COMMAND fault-simulator --bad-lines --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,4,48>)
add_test(NAME Faults.ASeedReplaysExactly
         COMMAND ${CMAKE_COMMAND} -DSIMULATOR=$<TARGET_FILE:fault-simulator>
                 -P ${CMAKE_CURRENT_SOURCE_DIR}/repeatable.cmake)
add_test(NAME Faults.AMajorityRestartsAfterASlowBlackout
         COMMAND fault-simulator --blackout 1 --zones 3 --nodes 6 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,2,24>)
add_test(NAME Faults.AMajorityRestartsWithAZoneStillOff
         COMMAND fault-simulator --blackout 3 --zones 3 --seeds $<IF:$<BOOL:${HARBORLINE_SANITIZE}>,2,24>)

# These start early, in the order of LONGEST_S in cmake/modules.cmake.
get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES COST 100)
set_tests_properties(Faults.StateAndMemoryStayFlatAsVehiclesComeAndGo PROPERTIES COST 300)
