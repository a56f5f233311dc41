# What is installed beside the program, and the two Debian packages that scripts/package makes.
install(FILES harborline.service harborline-gateway.service DESTINATION lib/systemd/system)
install(FILES harborline.sysusers DESTINATION lib/sysusers.d RENAME harborline.conf)
install(FILES harborline.sysctl DESTINATION lib/sysctl.d RENAME 60-harborline.conf)
install(DIRECTORY prometheus ../scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/harborline)
# The manual, with all that it links to.
install(FILES ../README.md ../CHANGELOG.md ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY ../docs ../journal DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Harborline authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fusion and trust service for connected vehicles")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

# Whatever names no component is the service.
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME harborline)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SECTION net)
set(CPACK_DEBIAN_UNSPECIFIED_DESCRIPTION "The node, the operator's commands and the console.")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_DEPENDS "libjs-leaflet, systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SUGGESTS "mosquitto, mosquitto-clients")
file(GLOB CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA debian/*)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME harborline-client)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The vehicle's library, for C, C++ and Python.")

include(CPack)
