#include "base/format.h"

namespace harborline {

Formats spoken_formats() { return {kFirstFormat, Format{7}}; }

}  // namespace harborline
