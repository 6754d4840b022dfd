/* Linked into the static programs. A static glibc would load the modules that the host's nsswitch.conf names, such as
 * mdns4_minimal or resolve, which were built for another glibc and can crash it. These two are built in. */
#include <nss.h>

__attribute__((constructor)) static void use_built_in_resolver(void) {
    __nss_configure_lookup("hosts", "files dns");
}
