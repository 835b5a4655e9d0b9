package lambdaapi

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/wire"
)

// Lambda's defaults and limits.
const (
	defaultMemoryMB       = 128
	defaultTimeoutSeconds = 3
	maxPageLength         = 50
	maxAnnotationBytes    = 2048

	packageZip, packageImage = "Zip", "Image"
)

// Keys of api.DeploySpec.Annotations.
const (
	annotationRole        = "role"
	annotationDescription = "description"
	annotationCodeHash    = "code_sha256"
	annotationCodeBytes   = "code_size"
	annotationImage       = "image_uri"
	annotationSnapStart   = "snap_start"
)

type environment struct{ Variables map[string]string }

// settings has the members that CreateFunction and UpdateFunctionConfiguration share. Nil keeps a value.
type settings struct {
	runtime, handler, role, description *string
	memoryMB                            *uint32
	timeoutSeconds                      *uint16
	environment                         *environment
	// snapStart has no effect, because every version has a snapshot.
	snapStart *struct{ ApplyOn string }
	// With hasImageConfig, command replaces the image's CMD, unless it is empty.
	hasImageConfig bool
	command        []string
}

func (s *settings) take(f fields) error {
	var imageConfig fields
	err := f.take(map[string]any{
		"Runtime": &s.runtime, "Handler": &s.handler, "Role": &s.role, "Description": &s.description,
		"MemorySize": &s.memoryMB, "Timeout": &s.timeoutSeconds, "Environment": &s.environment,
		"SnapStart": &s.snapStart, "ImageConfig": &imageConfig,
	})
	if s.snapStart != nil && !slices.Contains([]string{"", "None", "PublishedVersions"}, s.snapStart.ApplyOn) {
		return newParameterError("SnapStart.ApplyOn is %.80q, expected None or PublishedVersions", s.snapStart.ApplyOn)
	}
	if s.hasImageConfig = imageConfig != nil; err != nil || !s.hasImageConfig {
		return err
	}
	if err := imageConfig.takeAll(map[string]any{"Command": &s.command}); err != nil {
		return err
	}
	if !slices.Equal(s.command, strings.Fields(strings.Join(s.command, " "))) {
		return newParameterError("burst does not support an empty argument or one with white space in ImageConfig.Command = %.200q; put it in the image's CMD", s.command)
	}
	return nil
}

func assign[Value any](target, value *Value) {
	if value != nil {
		*target = *value
	}
}

func (s *settings) applyTo(spec *api.DeploySpec) error {
	assign(&spec.Runtime, s.runtime)
	assign(&spec.Handler, s.handler)
	assign(&spec.MemoryMB, s.memoryMB)
	if s.timeoutSeconds != nil {
		spec.TimeoutMs = 1000 * uint32(*s.timeoutSeconds)
	}
	if s.environment != nil {
		spec.Env = s.environment.Variables
	}
	if s.hasImageConfig && runsImageCommand(*spec) {
		spec.Handler = strings.Join(s.command, " ")
	} else if len(s.command) > 0 {
		return newParameterError("ImageConfig.Command needs a function that runs the entry point of its image")
	}
	annotations := map[string]*string{annotationRole: s.role, annotationDescription: s.description}
	if s.snapStart != nil {
		annotations[annotationSnapStart] = &s.snapStart.ApplyOn
	}
	for key, value := range annotations {
		if value != nil && len(*value) > maxAnnotationBytes {
			return newParameterError("the %s has %d bytes, above the limit of %d", key, len(*value), maxAnnotationBytes)
		} else if value != nil {
			spec.Annotations[key] = *value
		}
	}
	return nil
}

func runsImageCommand(spec api.DeploySpec) bool {
	return spec.Image != "" && (spec.Runtime == "" || spec.Runtime == "provided")
}

// newCodeBuild returns a build that gives the function the call's zip file or image, after apply.
func (c *call) newCodeBuild(image string, apply func(*api.DeploySpec) error) (build Build, err error) {
	if (c.zip == nil) == (image == "") {
		return build, newParameterError("the code must be either ZipFile or ImageUri")
	}
	if build.PullsImage = image != ""; c.zip != nil {
		build.Zip = c.zip.Spool
	}
	build.Apply = func(spec *api.DeploySpec) error {
		if err := apply(spec); err != nil {
			return err
		}
		if spec.Image, spec.Annotations[annotationImage] = image, image; c.zip != nil {
			spec.Annotations[annotationCodeHash], spec.Annotations[annotationCodeBytes] = c.zip.hash, strconv.FormatInt(c.zip.byteCount, 10)
		}
		return nil
	}
	return build, nil
}

func (c *call) createFunction() (_ any, err error) {
	var name, image, packageType string
	var isPublished bool
	var tags map[string]string
	given := settings{memoryMB: new(uint32(defaultMemoryMB)), timeoutSeconds: new(uint16(defaultTimeoutSeconds))}
	if err := cmp.Or(given.take(c.fields), c.fields.takeAll(map[string]any{
		"FunctionName": &name, "ImageUri": &image, "PackageType": &packageType, "Publish": &isPublished, "Tags": &tags,
	}), validateTags(tags)); err != nil {
		return nil, err
	}
	if c.function, c.qualifier, err = parseFunction(name, ""); err != nil {
		return nil, err
	}
	build, err := c.newCodeBuild(image, func(spec *api.DeploySpec) error {
		spec.Image = image
		return given.applyTo(spec)
	})
	if err != nil {
		return nil, err
	}
	build.IsCreation, build.Labels, build.IsPublished = true, formatTagLabels(tags), isPublished
	return c.commitBuild(build, "")
}

func (c *call) updateCode() (any, error) {
	var image, revision string
	var isPublished bool
	if err := c.fields.takeAll(map[string]any{"ImageUri": &image, "Publish": &isPublished, "RevisionId": &revision}); err != nil {
		return nil, err
	}
	build, err := c.newCodeBuild(image, func(spec *api.DeploySpec) error {
		if (spec.Image == "") != (image == "") {
			return newParameterError("function %q has the package type %s, which an update cannot change", c.function, getPackageType(*spec))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	build.IsPublished = isPublished
	return c.commitBuild(build, revision)
}

func (c *call) updateConfiguration() (any, error) {
	var given settings
	var revision string
	if err := cmp.Or(given.take(c.fields), c.fields.takeAll(map[string]any{"RevisionId": &revision})); err != nil {
		return nil, err
	}
	return c.commitBuild(Build{Apply: given.applyTo}, revision)
}

// commitBuild returns the new version's configuration.
func (c *call) commitBuild(build Build, revision string) (_ any, err error) {
	build.Function, build.RequestHash = c.function, c.requestHash
	build.Generation, err = parseRevision(revision)
	if err := cmp.Or(err, c.refuseQualifier()); err != nil {
		return nil, err
	}
	outcome, err := c.Deployer.BuildVersion(c.ctx, c.w.Header(), build)
	if err != nil {
		return nil, err
	} else if build.IsPublished {
		return c.describePublished(outcome)
	}
	return c.describeConfiguration(outcome.Version, api.LatestQualifier, "")
}

func parseRevision(revision string) (uint64, error) {
	generation, err := strconv.ParseUint(cmp.Or(revision, "0"), 10, 64)
	if err != nil {
		return 0, newParameterError("RevisionId %.80q is not one that this cluster has issued", revision)
	}
	return generation, nil
}

func (c *call) refuseQualifier() error {
	if c.qualifier != "" {
		return newParameterError("this operation applies to the whole function, and takes no qualifier such as %q", c.qualifier)
	}
	return nil
}

// deleteFunction refuses every qualifier, because with one the request means only that version. That includes $LATEST, which c.qualifier omits.
func (c *call) deleteFunction() (any, error) {
	if err := c.grant.Check(auth.Administer, ""); err != nil {
		return nil, err
	}
	if c.qualifier != "" || c.r.URL.Query().Has("Qualifier") || strings.HasSuffix(c.r.PathValue("name"), ":"+api.LatestQualifier) {
		return nil, newParameterError("version %q cannot be deleted without its function; to delete all of function %q, omit the qualifier",
			cmp.Or(c.qualifier, api.LatestQualifier), c.function)
	}
	return c.Catalog.DeleteFunction(c.ctx, &wire.VersionKey{Function: c.function})
}

// document is a JSON object in one of Lambda's shapes.
type document map[string]any

func formatARN(function, qualifier string) string {
	return "arn:aws:lambda:us-east-1:000000000000:function:" + api.JoinQualifier(function, qualifier)
}

func getPackageType(spec api.DeploySpec) string {
	if spec.Image != "" {
		return packageImage
	}
	return packageZip
}

// describeConfiguration takes the version's number or $LATEST, and the qualifier of its ARN.
func (c *call) describeConfiguration(version *wire.Version, number, qualifier string) (document, error) {
	spec, err := c.Deployer.ReadSettings(c.ctx, version)
	return formatConfiguration(version, spec, number, qualifier), err
}

func formatConfiguration(version *wire.Version, spec api.DeploySpec, number, qualifier string) document {
	codeBytes, _ := strconv.Atoi(spec.Annotations[annotationCodeBytes]) // zero unless this API has sent the code
	configuration := document{
		"FunctionName": version.Function, "FunctionArn": formatARN(version.Function, qualifier), "Version": number,
		"RevisionId": strconv.FormatUint(version.Generation, 10), "State": "Active", "LastUpdateStatus": "Successful",
		"LastModified": time.UnixMilli(version.CreatedUnixMs).UTC().Format("2006-01-02T15:04:05.000-0700"),
		"PackageType":  getPackageType(spec), "Runtime": spec.Runtime, "Handler": spec.Handler,
		"CodeSha256": spec.Annotations[annotationCodeHash], "CodeSize": codeBytes,
		"Role": spec.Annotations[annotationRole], "Description": spec.Annotations[annotationDescription],
		"MemorySize": spec.MemoryMB, "Timeout": (spec.TimeoutMs + 999) / 1000,
	}
	for _, name := range []string{"Architectures", "EphemeralStorage", "LoggingConfig", "TracingConfig"} {
		configuration[name] = neutralValues[name][0]
	}
	if applyOn := spec.Annotations[annotationSnapStart]; applyOn != "" {
		configuration["SnapStart"] = document{"ApplyOn": applyOn}
	}
	if runsImageCommand(spec) {
		if delete(configuration, "Handler"); spec.Handler != "" {
			configuration["ImageConfigResponse"] = document{"ImageConfig": document{"Command": strings.Fields(spec.Handler)}}
		}
	}
	if len(spec.Env) > 0 {
		configuration["Environment"] = environment{spec.Env}
	}
	if _, digest, isImage := strings.Cut(spec.Image, "@sha256:"); isImage {
		configuration["CodeSha256"] = digest
		delete(configuration, "Runtime")
	}
	return configuration
}

func (c *call) getConfiguration() (any, error) {
	_, version, number, err := c.loadQualifiedVersion()
	if err != nil {
		return nil, err
	}
	return c.describeConfiguration(version, number, c.qualifier)
}

func (c *call) getFunction() (any, error) {
	state, version, number, err := c.loadQualifiedVersion()
	if err != nil {
		return nil, err
	}
	spec, err := c.Deployer.ReadSettings(c.ctx, version)
	description := document{"Configuration": formatConfiguration(version, spec, number, c.qualifier), "Code": document{}, "Tags": state.listTags()}
	if spec.Image != "" {
		description["Code"] = document{"RepositoryType": "ECR", "ImageUri": cmp.Or(spec.Annotations[annotationImage], spec.Image), "ResolvedImageUri": spec.Image}
	}
	if concurrency := state.describeConcurrency(); len(concurrency) > 0 {
		description["Concurrency"] = concurrency
	}
	return description, err
}

func (c *call) getCodeSigningConfig() (any, error) {
	_, err := c.loadState()
	return document{"FunctionName": c.function}, err
}

func (c *call) listFunctions() (any, error) {
	query := c.r.URL.Query()
	pageLength, err := strconv.Atoi(cmp.Or(query.Get("MaxItems"), strconv.Itoa(maxPageLength)))
	if err != nil || pageLength < 1 || query.Has("FunctionVersion") {
		return nil, newParameterError("MaxItems must be positive, and FunctionVersion is not supported")
	}
	list, err := c.Catalog.ListVersions(c.ctx, &wire.VersionKey{})
	if err != nil {
		return nil, err
	}
	versions := slices.DeleteFunc(list.Versions, func(version *wire.Version) bool { return version.Function <= query.Get("Marker") })
	page, configurations := document{}, []document{}
	if pageLength = min(pageLength, maxPageLength); len(versions) > pageLength {
		versions = versions[:pageLength]
		page["NextMarker"] = versions[pageLength-1].Function
	}
	for _, version := range versions {
		configuration, err := c.describeConfiguration(version, api.LatestQualifier, "")
		if err != nil {
			return nil, err
		}
		configurations = append(configurations, configuration)
	}
	page["Functions"] = configurations
	return page, nil
}
