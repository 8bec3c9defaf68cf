// Command regionfast is the database server, and the tools that go with it.
//
// This package holds flags and output, nothing else: each command hands its work to a package under internal.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commands lists the subcommands, in the order of the help text.
func commands() []*cobra.Command {
	return []*cobra.Command{
		startCommand(),
		initCommand(),
		statusCommand(),
		nodeCommand(),
		regionCommand(),
		upgradeCommand(),
		recoverCommand(),
		backupCommand(),
		archiveCommand(),
		restoreCommand(),
		certCommand(),
		keyCommand(),
		loginCommand(),
		demoCommand(),
		benchCommand(),
		verifyCommand(),
		versionCommand(),
	}
}

func main() {
	// The first signal ends the command's context. A second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		exit(err)
	}
	sayLastWords("")
}

func exit(err error) {
	sayLastWords(fmt.Sprintln("regionfast:", err))
	os.Exit(1)
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "regionfast",
		Short: "A PostgreSQL-compatible database that commits across five regions in one round trip",
		Long: `Regionfast is a PostgreSQL-compatible, strictly serializable database for five regions.

Every flag can also be set in the environment: --data is REGIONFAST_DATA, and so on.`,
		Version:           versionText(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	root.SetVersionTemplate("{{.Version}}")
	root.AddCommand(commands()...)
	return root
}

// flagsFromEnvironment fills in the flags that the command line left out.
func flagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := variableFor(f.Name)
		if value := os.Getenv(name); value != "" && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}

// variableFor returns the name of the environment variable that stands for a flag.
func variableFor(flag string) string {
	return "REGIONFAST_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}
