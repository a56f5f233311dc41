#include "base/format.h"

namespace harborline {

Formats spoken_formats() { return {kFirstFormat, Format{6}}; }

}  // namespace harborline
