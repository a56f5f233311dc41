#pragma once

#include "sight/skyline.h"
#include "trust/dossier.h"
#include "trust/look.h"

namespace harborline::trust {

struct Scales;

// Watches one region's judge, to fit a model. Calls come on the region's thread.
class Observer {
 public:
  virtual ~Observer() = default;

  // A sample of the views of objects that two others see, listed or not. Only a truck or bus has a close one.
  virtual void sample(const Examination& examination, const Look& look, const sight::View& view,
                      const sight::CloseView* close) = 0;
  // Each report, once it is judged, with what it counted for and the dossier that it left.
  virtual void judged(const Examination& examination, const Scales& scales, const Dossier& dossier) = 0;
};

}  // namespace harborline::trust
